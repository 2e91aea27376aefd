# stop-dropped-file-keeps-exemption

- **Found by:** an independent tester of the core, by reading; reproduced on a real cluster
- **How it showed:** A person released one listed file from a project's hold, and later ended the hold. The file left the listing, as it fell below the minimum age, and the project was held again. When the file was listed again, it installed despite that hold. Upstream's deletion of the file did not do it, since that drops no entry.
- **Cause:** A dropped entry keeps its holds and exemptions, but `holders` passed over it, so that no hold, release or advisory changed them.
- **Fix:** `holders` includes dropped entries.
- **Test:** `tests/intake/test_admission.py::test_a_new_hold_ends_the_exemption_of_a_file_that_is_off_the_listing`
- **Cost:** None known. An exemption that has already outlasted a hold stays until the project is held again.
- **Attempt to break it:** An independent tester ran nine sequences of holds, releases and a revocation, of a project, a version and a file, while the file's upload time moved below the minimum age and back.
  With and without the fix they differed in one: holding a project again while it was still held now ends the exemption too. An exemption with no new hold survived. Advisories on dropped files were only read. The test fails without the fix, and passed three times on busy cores.
