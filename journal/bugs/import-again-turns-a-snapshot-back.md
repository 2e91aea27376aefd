# import-again-turns-a-snapshot-back

- **Found by:** an independent tester
- **How it showed:** The second import of a move made the old repository's build the snapshot again.
- **Cause:** A folder's files were dated at the import, and the later upload wins where a timestamp and a number disagree.
- **Fix:** An import dates a build by its timestamp, another file of a folder by its mtime, and one of an index without dates by Last-Modified. Importing again corrects earlier imports.
- **Test:** tests/intake/test_import_dates.py::test_importing_again_turns_no_snapshot_back
- **Cost:** A HEAD for each file of an index that states no dates.
