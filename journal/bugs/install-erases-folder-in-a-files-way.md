# install-erases-folder-in-a-files-way

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A user's folder with the name of a wheel's data file was erased.
- **Cause:** The commit removed whatever lay in a new file's way.
- **Fix:** Obstacles are looked for before any change, and send the install to the installer. The merge cannot remove a folder ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_environments.py::test_a_folder_and_a_file_of_one_name_do_not_replace_each_other`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
