# report-check-sends-private-scope-upstream

- **Found by:** an independent tester of the fixes to `keel check`, as a lead
- **How it showed:** A check of a lockfile without addresses, as pnpm's, had intake ask the public registry for the
  names of a private scope, and list their namesakes.
- **Cause:** Only a locked address showed that a package comes from another registry.
- **Fix:** The registries in the project's settings count as addresses
  ([design](../check-all-clears.md#digests-that-the-catalog-lacks)).
- **Test:**
  tests/intake/test_check_files.py::test_a_name_that_the_project_takes_from_another_registry_is_not_sent_upstream
- **Cost:** Such packages are judged by their names alone.
- **Attempt to break it:** An independent tester set the scope in other places, of which
  [three were missed](report-check-misses-scope-settings.md).
