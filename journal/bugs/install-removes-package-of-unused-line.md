# install-removes-package-of-unused-line

- **Found by:** an independent tester.
- **How it showed:** A line with an address for Windows uninstalled that package on Linux.
- **Cause:** A path or address counted whatever its marker said.
- **Fix:** The marker is evaluated first.
- **Cost:** None.
- **Test:** tests/install/test_as_the_installer.py::test_a_place_for_another_platform_changes_nothing
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
