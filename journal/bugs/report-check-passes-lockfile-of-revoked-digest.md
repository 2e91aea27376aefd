# report-check-passes-lockfile-of-revoked-digest
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A lockfile passed although its listed tarball was revoked by SHA-256.
- **Cause:** The catalog learns that digest only when intake fetches the file.
- **Fix:** The check has intake fetch it, and exits 1 if the digest stays unknown. See [the design](../check-all-clears.md).
- **Test:** tests/intake/test_check_files.py::test_a_locked_tarball_that_nobody_has_fetched_is_not_called_clean
- **Cost:** A check may cause downloads at intake, once for each file. Not measured.
- **Attempt to break it:** An independent tester locked a version that the catalog does not list. It still passes, as the design admits.
