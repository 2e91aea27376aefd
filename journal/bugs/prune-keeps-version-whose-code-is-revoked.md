# prune-keeps-version-whose-code-is-revoked

- **Found by:** an independent tester
- **How it showed:** After a jar was revoked by its digest, its POM kept the version's place, and the last good one was deleted.
- **Cause:** Only stored files were looked at.
- **Fix:** A version does not count if any file is stopped, if it is yanked, or if it lacks a part that the project's others have.
- **Test:** tests/deleting/test_choosing.py::test_a_version_without_its_code_takes_no_place
