# upgrade-public-outage-refuses-compared-package

- **Found by:** an independent tester
- **How it showed:** Between intake's upgrade and the last replica's, a team's compared package exited 6 at the public index while that was down.
- **Cause:** Only the catalog could say that a project was compared, and it takes no such record before format 5.
- **Fix:** Intake keeps those outcomes in memory, and saves them once the format has risen.
- **Cost:** None. An intake node that is restarted in that interval has to compare again.
- **Test:** `tests/migration/test_format_4.py::test_what_a_new_intake_learns_under_it_counts_and_is_saved_later`
- **Attempt to break:** An independent tester only read the change, and saw no flaw.
