# maven-jitpack-snapshot-not-found

- **Found by:** a trial of other registries' public bug reports and specifications.
- **How it showed:** Gradle got 404 for the build that upstream's own metadata named.
- **Cause:** Only a timestamp was taken for a build's name.
- **Fix:** A file that is named by a commit is a file of the snapshot itself. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_upstreams_files_are_served_under_unusual_names
- **It came back** in 1976b091, unreleased: to spare a question, the agent read the POM before it gave it to Gradle, and looked for it under the snapshot's plain name. The test had asked only for a jar, and not as Gradle.
  The outside check found it. `test_gradle_gets_the_pom_of_a_build_that_is_named_by_its_commit` now covers that.
- **Cost:** A stop of one such build's file refuses the whole snapshot.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
