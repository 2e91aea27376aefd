# install-open-file-reaches-next-tree

- **Found by:** an independent tester of the clients
- **How it showed:** A program's writes to a file of a deleted tree showed in the next tree.
- **Cause:** A stored inode was linked again once its tree had gone.
- **Fix:** Only the install that unpacks a package links it ([design](../what-may-stay-in-a-tree.md#links-from-the-store)).
- **Test:** `tests/install/test_existing_modules.py::test_a_tree_that_was_given_away_shares_no_file_with_the_next`
- **Cost:** A warm install without spares copies its files: 0.64 s against 0.46 for 18,600 files.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
