# maven-stop-mid-build-drops-jar-silently

- **Found by:** an independent tester
- **How it showed:** A build whose jar was stopped while it ran exited 0, with a distribution that lacked the jar.
- **Cause:** The stop took the jar out of the cache, and Gradle takes a missing file for an empty input.
- **Fix:** The init script fails a task that names a cached file which has gone. For a copying task that takes an interface of Gradle's which is not public.
- **Test:** tests/installers/test_jvm_work.py::test_gradle_fails_for_a_jar_that_a_stop_takes_out_between_two_tasks
