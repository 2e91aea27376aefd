# install-refusal-changes-other-tree

- **Found by:** an independent tester of the clients
- **How it showed:** An install that pip or npm refused had already changed `node_modules`.
- **Cause:** Trees were committed before any installer ran, and local archives were left to the installer to judge.
- **Fix:** Local archives are judged first, and a tree waits for an installer that does the other one whole ([design](../sequences-of-installs.md#refusals)).
- **Test:** `tests/install/test_unusual_projects.py::test_a_tree_waits_for_the_installer_that_does_the_other`, `::test_a_revoked_local_tarball_changes_nothing` and `::test_a_revoked_local_wheel_changes_nothing`
- **Cost:** The waiting tree is staged twice, and it does not always wait in a project with scripts of its own (install-scripts-lack-the-other-tree).
- **Attempt to break it:** An independent tester tried scripts and builds that need the other tree, and found install-scripts-lack-the-other-tree.
