# run-gradle-settings-are-erased

- **Found by:** an independent tester
- **How it showed:** A `gradle.properties` that was saved in `$GRADLE_USER_HOME` in a `keel setup` shell was deleted at the next revocation.
- **Cause:** That home lies among the caches that start anew.
- **Fix:** What a user has written there is never discarded, and the same home in each other set of caches links to it. Moving it to the user's own home could fail, or meet a file of that name.
- **Cost:** Not measured.
- **Test:** tests/installers/test_eviction.py::test_settings_that_are_saved_in_gradles_home_outlast_a_stop
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
