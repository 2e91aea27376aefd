# report-check-reads-other-installers-settings

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** A never fetched tarball that was revoked by its digest passed in Yarn 4's lockfile, if `.npmrc` or `pnpm-workspace.yaml` gave its scope another registry. So it did in pnpm's, if `.yarnrc.yml` did.
- **Cause:** The settings of all installers counted for every lockfile, although Yarn 4 reads only its own and no other reads those.
- **Fix:** `.yarnrc.yml` counts for a lockfile of Yarn 2 or later, and the other files for the rest. The test of private names had asked that any of the files hide a name in both lockfiles. It now pairs each with the lockfiles of the installers that read it.
- **Test:** `tests/intake/test_check_files.py::test_another_installers_settings_do_not_make_a_scope_private`
- **Cost:** A scope that is private only in another installer's settings has its names sent upstream, as by an install.
