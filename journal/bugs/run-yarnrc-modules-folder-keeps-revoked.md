# run-yarnrc-modules-folder-keeps-revoked

- **Found by:** an independent tester
- **How it showed:** With `--modules-folder lib` in `.yarnrc`, `yarn install` exited 0 over a revoked package.
- **Cause:** The reader of settings joined the groups of the key's pattern to the value.
- **Fix:** It takes only the value's groups.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_the_folder_of_modules_that_a_settings_file_names_is_judged
- **Attempt to break:** An independent tester tried it, and it held.
