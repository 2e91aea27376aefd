# run-yarn-map-misreads-version-with-npm

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** A script whose Yarn 4 ran without keel's hook mapped a revoked `1.0.0-npm-1` from the project's cache, with exit 0.
- **Cause:** In the map of Plug'n'Play, that version was read as `1`.
- **Fix:** A version there starts with three numbers, as in run-yarn-misreads-version-with-npm.
- **Test:** `tests/installers/test_js_leftovers.py::test_what_an_unseen_yarn_has_mapped_from_a_projects_cache_fails_its_script`
- **Cost:** A version that itself has `-npm-1.2.3` is still misread.
- **Attempt to break it:** Held. An independent tester had Yarn 4 map `0.0.0`, `10.20.30-rc.1`, `1.0.0-0123456789a` and `1.0.0-npm-1.2`. Each passed while valid and failed its script once revoked. The stated cost is [an open bug](run-yarn-map-misreads-version-within-version.md). Its test fails with the source change reverted, and passed three times on busy cores.
