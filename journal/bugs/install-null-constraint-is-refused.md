# install-null-constraint-is-refused
- **Found by:** an independent tester of the fixes to `keel install`.
- **How it showed:** `keel install --ignore-scripts` refused valid requirements with `PIP_CONSTRAINT=/dev/null`.
- **Cause:** constraints are now read for what pip could build, by a reader that opens no device.
- **Fix:** the null device counts as an empty file.
- **Test:** the case with `/dev/null` of `tests/install/test_existing_environments.py::test_nothing_is_built_without_scripts_when_the_installer_does_it_all`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
