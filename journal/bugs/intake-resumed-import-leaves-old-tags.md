# intake-resumed-import-leaves-old-tags

- **Found by:** an independent tester of intake
- **How it showed:** An import was interrupted and run again. It exited 0, and `lts` stayed on the old version.
- **Cause:** A tag followed only to a version that the same run had published, and tags were saved last.
- **Fix:** A tag moves in the write that publishes its version ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_import_again.py::test_an_import_that_was_killed_ends_with_the_registrys_tags
- **Cost:** The new files of a project that has tags are saved one by one.
- **Attempt to break it:** an independent tester only ran the bug's script again, which passed.
