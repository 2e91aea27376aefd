# report-check-needs-upstream
- **Found by:** an independent tester of the clients
- **How it showed:** With upstream down and one unlisted package installed, the check gave exit 6 and named nothing.
- **Cause:** The failed listing of that package ended the command.
- **Fix:** It judges by what the catalog has, and reports the outage only if it finds nothing. See [the design](../check-all-clears.md).
- **Test:** tests/intake/test_check_files.py::test_a_finding_needs_no_upstream
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and saw no fault.
