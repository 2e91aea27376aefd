# install-small-faults

- **Found by:** an independent tester.
- **How it showed:** A script's read-only folder left another `.keel-staging.left-*` at each install. A build failed with 9 to 14 MiB free in `KEEL_HOME`. `keel check ~` called keel's own store damaged.
- **Cause:** Clearing away did not make folders writable. A build's environment lay in the store, whose reserve allowed only for archives. The store's archives have a table before them.
- **Fix:** Folders are made writable. With under 256 MiB in `KEEL_HOME`, and more beside the tree, an install that builds works there. The check skips a store, and names it.
- **Test:** tests/install/test_failures.py::test_a_read_only_folder_is_cleared_away_too and test_a_build_needs_no_room_in_a_home_that_is_almost_full; tests/install/test_check_agrees.py::test_keels_own_store_is_not_called_damaged
- **Cost:** None.
