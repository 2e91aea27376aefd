# install-misses-changed-defaults

- **Found by:** an independent tester.
- **How it showed:** keel followed settings in package.json's `pnpm` field that pnpm 10 ignores.
- **Cause:** The whole field was merged.
- **Fix:** Only the settings that pnpm 10.34 picks from it count. With any other, the install goes to pnpm.
- **Cost:** Such projects lose keel's own install.
- **Test:** tests/install/test_as_the_installer.py::test_a_setting_in_a_place_that_pnpm_ignores_is_not_followed
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
