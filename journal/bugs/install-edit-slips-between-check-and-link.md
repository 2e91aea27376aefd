# install-edit-slips-between-check-and-link

- **Found by:** an independent tester of the clients
- **How it showed:** A file that was edited and deleted in one tree, during another's install, was linked there.
- **Cause:** Only copied files were checked again for recent changes.
- **Fix:** A package that is found in the store is always copied ([design](../what-may-stay-in-a-tree.md#links-from-the-store)).
- **Test:** `tests/store/test_store.py::test_only_the_install_that_unpacks_a_package_links_its_files`
- **Cost:** A warm install without spares copies its files: 0.64 s against 0.46 for 18,600 files.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
