# report-check-reads-npmrc-above-project

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** A never fetched tarball that was revoked by its digest passed, if an `.npmrc` above the project gave its scope another registry.
- **Cause:** The fix of report-check-misses-scope-settings read every `.npmrc` further up, which npm, pnpm and Yarn 4 do not.
- **Fix:** Further up, only that of a pnpm workspace counts. Yarn 1 reads them all, but its lockfile has addresses.
- **Test:** `tests/intake/test_check_files.py::test_an_npmrc_above_the_project_does_not_make_a_scope_private`
- **Cost:** None known.
- **Attempt to break it:** Held. An independent tester found the tarball with an `.npmrc` two folders up. No private name went upstream from an installed pnpm tree, a pnpm or npm workspace, or a Yarn 1 project in a subfolder. One does now from a pnpm project that is in no workspace and has that setting only above it. An `.npmrc` in the project, or beside a `pnpm-workspace.yaml` above it, still made a scope private for Yarn 4, which does not read it. That is [fixed since](report-check-reads-other-installers-settings.md). Its test fails with the source change reverted, and passed three times on busy cores.
