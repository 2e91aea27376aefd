# install-kept-build-outlives-cache-clean

- **Found by:** an independent tester.
- **How it showed:** After `keel run -- uv cache clean`, a new environment got the sdist's old build.
- **Cause:** The mark that keeps a wheel valid lay beside uv's cache.
- **Fix:** Each kept wheel also has a mark where the installer keeps that project's builds. So `uv cache clean [NAME]`, `pip cache purge` and `pip cache remove NAME` end it, with no need to recognise those commands.
- **Test:** tests/install/test_build_hooks.py::test_a_kept_wheel_goes_when_the_installers_cache_is_cleaned
- **Cost:** One start of uv beside each build of an sdist.
