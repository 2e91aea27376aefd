# stop-moved-project-keeps-withdrawn-hold

- **Found by:** an independent tester
- **How it showed:** A valid copy stayed refused after its record was withdrawn, if the project had moved meanwhile.
- **Cause:** The move dropped the file's entry, and with it the only way to the hold on its bytes.
- **Fix:** Whenever an entry with held bytes is dropped, its project keeps the digest.
- **Cost:** 32 bytes for each such file.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_withdrawal_frees_bytes_although_their_project_has_moved`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
