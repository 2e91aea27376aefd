# install-scripts-exit-code-removes-the-tree

- **Found by:** an independent tester, as a regression
- **How it showed:** A script exited 4 or 6 by itself, as wget and curl do without a network, and keel took the new `node_modules` away.
- **Cause:** A refusal was known by the exit code alone.
- **Fix:** The gated runner is told that such a script has exited 1. Only if it answers with another code has it refused something. Otherwise the tree stays, and keel exits as the script did.
- **Test:** tests/install/test_failures.py::test_node_modules_stays_whatever_its_scripts_exit_code
