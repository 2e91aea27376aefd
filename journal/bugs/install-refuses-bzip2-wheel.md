# install-refuses-bzip2-wheel

- **Found by:** an independent tester.
- **How it showed:** A wheel with bzip2 members, which pip installs, gave exit 1.
- **Cause:** An unknown method counted as an unsafe archive.
- **Fix:** Once its structure and sizes have passed, a wheel with bzip2, LZMA or Zstandard sends the install to the installer.
- **Cost:** None.
- **Test:** tests/install/test_as_the_installer.py::test_a_wheel_that_only_pip_can_unpack_goes_to_pip
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
