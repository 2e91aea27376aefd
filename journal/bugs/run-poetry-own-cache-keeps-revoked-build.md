# run-poetry-own-cache-keeps-revoked-build

- **Found by:** an independent tester
- **How it showed:** From a cache that a script had named, Poetry installed a wheel that a revoked package had built. So did pip and uv.
- **Cause:** No stop erases the builds in such a cache, and the gate took them by their names.
- **Fix:** An installer whose own cache has builds goes to a launcher, which gives it keel's. An offline uv keeps its cache, since it could install nothing else.
- **Test:** tests/installers/test_own_caches.py::test_a_scripts_own_cache_gives_nothing_that_a_stopped_package_has_built
- **Cost:** Those wheels are built once more. In a sandbox the installer is refused.
