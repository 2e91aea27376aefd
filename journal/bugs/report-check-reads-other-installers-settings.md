# report-check-reads-other-installers-settings

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** A never fetched tarball that was revoked by its digest passed in Yarn 4's lockfile, if `.npmrc` or `pnpm-workspace.yaml` gave its scope another registry. So it did in pnpm's, if `.yarnrc.yml` did.
- **Cause:** The settings of all installers counted for every lockfile, although Yarn 4 reads only its own and no other reads those.
- **Fix:** `.yarnrc.yml` counts for a lockfile of Yarn 2 or later, and the other files for the rest. The test of private names had asked that any of the files hide a name in both lockfiles. It now pairs each with the lockfiles of the installers that read it.
- **Test:** `tests/intake/test_check_files.py::test_another_installers_settings_do_not_make_a_scope_private`
- **Cost:** A scope that is private only in another installer's settings has its names sent upstream, as by an install.
- **Attempt to break it:** Held. An independent tester checked 13 pairs of lockfile and settings, before and after the fix. A private name went upstream anew only where the lockfile's installer does not read the setting. It stayed hidden with settings in the home folder, with a scope in a parent's `.yarnrc.yml`, and in a Yarn 4 lockfile with CRLF and a byte order mark. `config get` of Yarn 4, pnpm 12 and npm confirmed which of the three files each reads. As before, a default registry that is set only above the project hides no name, and [pnpm's settings count for npm](report-check-reads-pnpms-settings-for-npm.md). Its test fails with the source change reverted, and passed three times on busy cores.
