# install-scripts-lack-the-other-tree

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** If one lockfile went to its installer whole, the project's scripts failed without the other tree, or ran its old packages.
- **Cause:** The fix of install-refusal-changes-other-tree made that tree wait.
- **Fix:** In a project with scripts or a build of its own, it waits only if the lockfile names a stop ([design](../sequences-of-installs.md#refusals)).
- **Test:** `tests/install/test_unusual_projects.py::test_a_script_finds_the_new_environment_unless_its_lockfile_names_a_stop` and `::test_a_build_finds_node_modules_unless_its_lockfile_names_a_stop`
- **Cost:** In such a project, another refusal by the installer comes after the other tree has changed, as in 0.3.0.
- **Attempt to break it:** An independent tester read the change and ran the three cases again, which hold, and tried no others.
