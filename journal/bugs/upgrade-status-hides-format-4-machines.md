# upgrade-status-hides-format-4-machines

- **Found by:** an independent tester
- **How it showed:** `keel status` showed machines of 666948e4 and of this release alike, and the last replica's upgrade then shut the forgotten ones out.
- **Cause:** The format rose, and the program's version did not.
- **Fix:** It is 0.5.0.dev1.
- **Cost:** None known; not measured.
- **Test:** `tests/migration/test_format_4.py::test_it_can_be_told_from_this_release`
- **Attempt to break:** An independent tester upgraded clusters of 666948e4 under load, and `keel status` counted a forgotten machine under its own release before the replicas were upgraded.
