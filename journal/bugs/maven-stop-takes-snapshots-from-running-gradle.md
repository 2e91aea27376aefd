# maven-stop-takes-snapshots-from-running-gradle

- **Found by:** an independent tester, from a check that failed now and then.
- **How it showed:** A stop of any Maven package deleted every `-SNAPSHOT` jar under running Gradle builds, and again 30 s later. A task that copied its classpath exited 0 without the jar.
- **Cause:** `Gradle.evict` discarded all snapshots, because Gradle reads the old builds of one before it downloads the next, and the gate denies a stopped build.
- **Fix:** That pattern is gone. A stopped build is already taken out by its bytes, like any other file, so Gradle finds none to read.
- **Test:** tests/installers/test_jvm_stops.py::test_a_stopped_snapshot_leaves_gradle_its_fix_and_other_snapshots
- **Cost:** None.
