# install-pnpm-settings-keep-their-variables

- **Found by:** an independent tester.
- **How it showed:** `${NAME}` in `nodeOptions` or `scriptShell` reached the scripts as it was written. They lost Node's options with exit 0, or failed.
- **Cause:** pnpm replaces variables in its settings, and keel did not.
- **Fix:** A variable in any setting of pnpm-workspace.yaml, the user's config.yaml or package.json's `pnpm` field sends the install to pnpm. Its versions differ on where they allow one.
- **Test:** tests/install/test_pnpm_settings.py::test_a_setting_counts_only_where_and_as_pnpm_reads_it
- **Cost:** Those projects take pnpm's time.
