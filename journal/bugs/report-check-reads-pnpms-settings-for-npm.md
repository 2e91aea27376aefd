# report-check-reads-pnpms-settings-for-npm

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** A never fetched tarball that was revoked by its digest passed in a `package-lock.json` without `resolved`, beside a `pnpm-workspace.yaml` that gave its scope another registry. Without that file it was found.
- **Cause:** That file counts for every lockfile but those of Yarn 2 and later. npm does not read it.
- **Fix:** It counts only for pnpm's lockfile.
- **Test:** `tests/intake/test_check_files.py::test_pnpms_settings_do_not_make_a_scope_private_in_npms_lockfile`, which failed before.
- **Cost:** A name that is private only in that file is sent upstream for another installer's lockfile.
- **Attempt to break it:** An independent tester read the change and ran its test, and the one that keeps private names from going upstream. Nothing was found. No other input was run.
