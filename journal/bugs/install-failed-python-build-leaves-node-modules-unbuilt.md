# install-failed-python-build-leaves-node-modules-unbuilt

- **Found by:** an independent tester
- **How it showed:** After a failed build `.venv` was put back, but `node_modules` had the new packages, unbuilt.
- **Cause:** `Undo.run` leaves each tree that has scripts unless the error is a refusal, also if they never began.
- **Fix:** `node_modules` stays only if one of its own scripts has failed. Any other error puts it back.
- **Test:** tests/install/test_undoing.py::test_a_python_build_that_fails_leaves_node_modules_built
