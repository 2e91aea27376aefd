# run-isolate-shows-configured-cache
- **Found by:** an independent tester of the clients.
- **How it showed:** under `--isolate`, `env -i npm ci` installed a revoked package from the cache that `~/.npmrc` named.
- **Cause:** only the usual folders, and those that variables name, were hidden.
- **Fix:** those that the settings files of npm, pnpm, Yarn 1, Bun, pip, uv and Poetry name are hidden too. See [the
  design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_vetted_caches.py::test_isolation_hides_a_cache_that_the_users_settings_have_moved
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
