# install-scripts-see-the-replaced-packages

- **Found by:** an independent tester
- **How it showed:** A project upgraded away from a revoked release, and its `postinstall` copied `node_modules`. The copy had the revoked code, and the install exited 0.
- **Cause:** `keep_for_undoing` keeps what was replaced inside the tree until the scripts have ended.
- **Fix:** None yet. It is [open](../open/install-scripts-see-the-replaced-packages.md).
- **Test:** tests/known_bugs/test_remainders_installs.py::test_a_script_that_copies_node_modules_gets_no_revoked_release_that_was_replaced, which is expected to fail
