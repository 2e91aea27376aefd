# check-reads-whole-sparse-disk

- **Found by:** an independent tester.
- **How it showed:** Beside a sparse disk image of 256 GiB, `keel check` gave no answer in 30 s.
- **Cause:** The fix of check-passes-plain-file-in-folder hashed every file, whatever its size.
- **Fix:** A found file over 16 GiB, which no catalog can hold, is named as skipped. Smaller sparse files are still read, since they can be published.
- **Cost:** A revocation of such a file's digest shows only if the command names the file.
- **Test:** tests/intake/test_check_as_install.py::test_a_file_too_large_to_be_published_is_named_as_skipped
- **Attempt to break:** An independent tester tried it, and it held.
