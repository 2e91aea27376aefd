# run-own-cache-gives-unlisted-archive

- **How it showed:** An independent tester started npm, pip, Poetry and Gradle by their paths, each with a cache that was filled without keel. They installed unlisted packages and public namesakes, and exited 0. 0.4.0 refused all four.
- **Cause:** The hooks that replaced such a cache are gone, and the gate judged its archives only for stops.
- **Fix:** The gate vets these downloads too. See [the design](../private-caches-for-builds.md). Wheels that nothing marks as downloads remain, as `run-own-cache-gives-unlisted-wheel`.
- **Test:** tests/installers/test_own_caches.py, and `test_a_gradle_with_its_own_home_takes_no_namesake_from_there` in tests/installers/test_foreign_downloads.py
