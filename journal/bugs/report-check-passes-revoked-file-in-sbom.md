# report-check-passes-revoked-file-in-sbom
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A list that named a revoked wheel by hash or file name passed.
- **Cause:** Only the start of each URL was kept, so the allowed sdist would do.
- **Fix:** An entry keeps its SHA-256, its `file_name`, and Maven's type and classifier. See [the design](../check-all-clears.md).
- **Test:** tests/intake/test_check_files.py::test_a_revoked_wheel_is_found_while_its_sdist_is_allowed
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and saw no fault.
