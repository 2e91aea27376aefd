# install-keeps-changed-mode

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A command that had lost its `x` bit did not get it back.
- **Cause:** The check of a kept package saw only dates.
- **Fix:** Stamps include the mode and the ctime ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_modules.py::test_a_damaged_package_is_laid_again`
- **Cost:** One `lstat` for each new file.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
