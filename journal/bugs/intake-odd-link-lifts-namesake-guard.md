# intake-odd-link-lifts-namesake-guard

- **Found by:** an independent tester
- **How it showed:** pip installed a stranger's 99.0 if the team's link was a `.tar.bz2`, had a version such as `2.0-1`, or had `#egg=`.
- **Cause:** Only links with a usual file name were noted.
- **Fix:** An odd link counts for each project that pip could take it for.
- **Cost:** Not measured.
- **Test:** `tests/intake/test_confusion.py::test_a_link_counts_in_every_form_that_pip_reads`
- **Attempt to break:** An independent tester tried it, and it held.
