# check-passes-plain-file-in-folder

- **Found by:** an independent tester.
- **How it showed:** A revoked plain file in a project got an all-clear.
- **Cause:** Other files were hashed only if the command named them.
- **Fix:** Every file outside of installed packages is hashed and asked about, in archives too. See [the design](../what-the-check-clears.md).
- **Cost:** See the design for the time.
- **Test:** tests/intake/test_check_as_install.py::test_a_plain_file_is_found_in_a_folder_and_in_an_archive
- **Attempt to break:** An independent tester found `check-reads-whole-sparse-disk`, `check-passes-plain-file-in-node-modules`.
