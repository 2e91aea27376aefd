# maven-gradle-transform-gives-revoked

- **Found by:** an independent tester
- **How it showed:** Gradle gave the classes of a revoked jar from `mavenLocal()`, out of a transform's cached result.
- **Cause:** The task's inputs were the results, so nothing opened the jar, and no stop takes it out of a local repository.
- **Fix:** The init script opens each resolved module that a local repository has.
- **Test:** tests/installers/test_jvm_work.py::test_gradle_takes_no_cached_transform_of_a_stopped_local_jar
