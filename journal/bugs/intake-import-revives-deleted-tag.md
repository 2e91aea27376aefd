# intake-import-revives-deleted-tag

- **Found by:** a reading of the manual
- **How it showed:** A second import brought back a tag that had been deleted here.
- **Cause:** The catalog keeps no trace of a deleted tag, and the import added every tag that it lacked.
- **Fix:** After a project's first import, a new tag comes only with its version, in the same write. The others stay absent, and the command names them.
- **Cost:** A tag that the old registry puts on a version that is already here has to be added by hand.
- **Test:** tests/intake/test_import_again.py::test_a_tag_that_was_deleted_here_stays_deleted
