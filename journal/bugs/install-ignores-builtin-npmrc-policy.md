# install-ignores-builtin-npmrc-policy

- **Found by:** an independent tester.
- **How it showed:** `omit` and `allow-scripts` in npm's built-in npmrc were ignored.
- **Cause:** The file was not read.
- **Fix:** It is the lowest layer of the settings. If `npm` is a wrapper script, that of the npm beside Node counts.
- **Cost:** One more file is read.
- **Test:** tests/install/test_as_the_installer.py::test_the_settings_that_are_built_into_npm_count
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
