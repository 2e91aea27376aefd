# report-check-misses-scope-settings

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** A check sent a private scope's names upstream, if its registry was set in a `.yarnrc.yml` further up, by
  a variable in one, or in the file of `NPM_CONFIG_USERCONFIG`.
- **Cause:** Only the project's folder and the user's were read, and Yarn's variables were not replaced.
- **Fix:** These count too ([design](../check-all-clears.md#digests-that-the-catalog-lacks)).
- **Test:** tests/intake/test_check_files.py::test_a_name_that_the_project_takes_from_another_registry_is_not_sent_upstream
- **Cost:** A scope whose registry is only a variable that is not set for the check still counts as public.
- **Attempt to break it:** An independent tester tried garbled settings further up, and a user's file that is empty or a folder, but did not watch what went upstream. That found [an `.npmrc` that no installer reads](report-check-reads-npmrc-above-project.md).
