# report-check-reads-npmrc-above-project

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** A never fetched tarball that was revoked by its digest passed, if an `.npmrc` above the project gave its scope another registry.
- **Cause:** The fix of report-check-misses-scope-settings read every `.npmrc` further up, which npm, pnpm and Yarn 4 do not.
- **Fix:** Further up, only that of a pnpm workspace counts. Yarn 1 reads them all, but its lockfile has addresses.
- **Test:** `tests/intake/test_check_files.py::test_an_npmrc_above_the_project_does_not_make_a_scope_private`
- **Cost:** None known.
