# install-ignore-scripts-removes-built

- **Found by:** an independent tester of the fixes
- **How it showed:** `--ignore-scripts` uninstalled a valid package that had been built before a restart, or by uv.
- **Cause:** What had no receipt was removed, and could not be built again.
- **Fix:** Receipts of built packages outlast a restart. Without one, the install is refused and nothing changes ([design](../sequences-of-installs.md#power-cuts-and-built-packages)).
- **Test:** `tests/install/test_unusual_projects.py::test_without_scripts_no_built_package_is_uninstalled` and `::test_without_scripts_uv_does_not_uninstall_the_project`
- **Cost:** A built package's files are synced. One that the installer built alone needs one run without the option.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
