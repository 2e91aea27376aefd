# run-yarn-misreads-version-with-npm

- **Found by:** an independent tester of the fixes to restored caches
- **How it showed:** `yarn dlx` of a valid version such as `1.0.0-npm-1` was refused as unlisted, and the next one erased the vetted folder.
- **Cause:** The version in the name of Yarn's file was taken to start at the last `-npm-` before a digit.
- **Fix:** A version there starts with three numbers.
- **Test:** `tests/installers/test_handed_on.py::test_a_version_may_look_like_the_start_of_one_in_yarns_file_names`
- **Cost:** None known. A version that itself has `-npm-1.2.3` is still misread.
- **Attempt to break it:** Held: an independent tester installed such a version twice with Plug'n'Play, which was refused before. [The map's reader had the same mistake](run-yarn-map-misreads-version-with-npm.md). Its tests fail with the source change reverted, and passed three times on busy cores.
