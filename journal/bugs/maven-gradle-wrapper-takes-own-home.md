# maven-gradle-wrapper-takes-own-home

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** With `systemProp.gradle.user.home`, `./gradlew` took a revoked jar from that home.
- **Cause:** The wrapper sets that property over keel's.
- **Fix:** Gradle is given `--gradle-user-home`. A wrapper that a script starts with that setting is refused. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `wrappers_home`.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
