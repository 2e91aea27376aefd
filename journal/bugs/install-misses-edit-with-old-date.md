# install-misses-edit-with-old-date

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A file overwritten by `cp -p` stayed.
- **Cause:** Only a newer mtime counted as an edit.
- **Fix:** Stamps include the ctime, and are compared for equality ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_modules.py::test_a_damaged_package_is_laid_again`
- **Cost:** One `lstat` for each new file.
- **Attempt to break it:** An independent tester touched a file, which was noticed. But laying that wheel again [took a shared file from another](install-shared-file-goes-wrong.md).
