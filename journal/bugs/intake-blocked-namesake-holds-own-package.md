# intake-blocked-namesake-holds-own-package

- **Found by:** an independent tester
- **How it showed:** The team's package stayed held if the public namesake answered 403 or 451.
- **Cause:** The new comparison took a takedown for a failure.
- **Fix:** Both count as a 404, with a witness.
- **Cost:** None.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_spared_project_takes_no_new_file_that_cannot_be_compared`
- **Attempt to break:** An independent tester tried it, and it held.
