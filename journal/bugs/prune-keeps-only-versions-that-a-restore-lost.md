# prune-keeps-only-versions-that-a-restore-lost

- **Found by:** an independent tester
- **How it showed:** After a restore, a prune kept two versions without bytes, and deleted all that the restore had saved.
- **Cause:** The marks of lost files were not read.
- **Fix:** A version with a lost file, manifest or layer does not count.
- **Test:** tests/deleting/test_choosing.py::test_a_version_without_its_code_takes_no_place
