# upgrade-leaves-holds-without-dates

- **Found by:** an independent tester
- **How it showed:** With intake upgraded first, earlier holds never got their dates, so an older record could still end them.
- **Cause:** Intake had compared its records at format 4, and had no cause to do so again.
- **Fix:** It compares them all once the catalog reaches format 5.
- **Cost:** Admissions wait while those holds are written again, once. Not measured.
- **Test:** `tests/migration/test_format_4.py::test_what_a_new_intake_learns_under_it_counts_and_is_saved_later`
- **Attempt to break:** None yet.
