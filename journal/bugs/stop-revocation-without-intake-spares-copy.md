# stop-revocation-without-intake-spares-copy

- **Found by:** an independent tester of the core
- **How it showed:** Revoking a version that a feed held, while upstream was down, exited 0, and its bytes went on
  installing under another name.
- **Cause:** The failure to list its project was noted, and reported only for other kinds of target.
- **Fix:** It is reported for all: the command exits 6 and says to run it again.
- **Test:** tests/intake/test_namesakes.py::test_revoking_what_a_feed_holds_says_if_upstream_could_not_be_asked
- **Cost:** Such a revocation is saved and exits 6 during an outage of upstream or intake.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
