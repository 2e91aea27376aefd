# install-scripts-exit-code-removes-the-tree

- **Found by:** an independent tester
- **How it showed:** After a `postinstall` that exited 6, `node_modules` was gone. After exit 1 it stayed.
- **Cause:** `_lay_and_complete` tells a refusal by the exit code, which may be the script's own.
- **Fix:** None yet. It is [open](../open/install-scripts-exit-code-removes-the-tree.md).
- **Test:** tests/known_bugs/test_remainders_installs.py::test_node_modules_stays_if_a_script_exits_with_a_code_that_keel_uses_too, which is expected to fail
