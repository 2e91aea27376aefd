# intake-import-unyanks-a-file

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A wheel that was yanked alone was imported without its yank, and pip chose it.
- **Cause:** The catalog yanks only whole releases.
- **Fix:** Such a file is left out and named. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_import_again.py::test_a_file_that_is_yanked_alone_is_named_and_left_out
- **Cost:** A pin of that very file no longer installs.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
