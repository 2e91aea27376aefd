# run-pip-cached-build-of-linked-sdist

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `pip wheel` gave its cached build of a revoked sdist in a folder of links.
- **Cause:** pip then opens only that build, and the cache's record did not have the sdist.
- **Fix:** Each local source that pip or Poetry opens is noted there, so its stop erases the cache.
- **Test:** tests/installers/test_past_the_hooks.py::test_pip_gives_no_build_of_a_linked_sdist_that_is_stopped_since
- **Cost:** Such a stop erases all of Python's caches. Builds from before this version are not noted.
- **Attempt to break it:** An independent tester only read the change.
