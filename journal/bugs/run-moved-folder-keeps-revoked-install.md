# run-moved-folder-keeps-revoked-install

- **Found by:** an independent tester
- **How it showed:** A script installed a revoked package from a warm cache into `staging`, renamed that, and exited 0.
- **Cause:** The end looked only at the paths that folders had when they were made.
- **Fix:** The package is no longer in keel's cache. For a script's own cache, the gate follows the renames that come after an install.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_an_install_is_judged_where_its_script_has_moved_it
- **Attempt to break:** An independent tester tried it, and it held.
