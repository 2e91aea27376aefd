# maven-gradle-stop-drops-valid-jar

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** After lib 1.1 was revoked, running builds and cached configurations packaged without lib 1.0, and exited 0.
- **Cause:** The stop erased every version, all that Gradle had derived, and the daemons' working folder.
- **Fix:** It erases that version and the daemons' register. Cached configurations depend on the last eviction. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_work.py::test_a_stop_leaves_gradle_builds_of_other_versions_whole.
- **Cost:** Copies that Gradle derived from a stopped jar stay on disk, unused, until its own cleaning.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
