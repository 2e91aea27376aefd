# install-misses-command-in-nested-package

- **Found by:** an independent tester.
- **How it showed:** A command whose file lies in a nested dependency was not linked.
- **Cause:** Only the package's own files counted.
- **Fix:** Such an install goes to npm.
- **Cost:** Such projects lose keel's own install.
- **Test:** tests/install/test_as_the_installer.py::test_a_command_that_is_a_nested_packages_file_is_linked
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
