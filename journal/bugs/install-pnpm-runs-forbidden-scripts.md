# install-pnpm-runs-forbidden-scripts

- **Found by:** an independent tester.
- **How it showed:** keel ran a dependency's script that pnpm did not: where package.json denied what pnpm-workspace.yaml allowed (pnpm 10), where only the user's config.yaml allowed it, and for a key in kebab-case.
- **Cause:** keel took every setting from every place and in any spelling, and ranked two places wrongly.
- **Fix:** A setting is followed only in a place and form that the comparison with pnpm covers. The whole install goes to pnpm for a key that is not in camelCase, a setting of the user's file that is not on a short list, an oddly spelled variable, and under pnpm 10 for two places that differ, rules on builds in several places, or a version that does not read settings from pnpm-workspace.yaml.
- **Test:** tests/install/test_pnpm_settings.py::test_a_setting_counts_only_where_and_as_pnpm_reads_it and test_random_settings_in_random_places
- **Cost:** Those projects take pnpm's time.
