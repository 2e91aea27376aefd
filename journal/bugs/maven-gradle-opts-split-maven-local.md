# maven-gradle-opts-split-maven-local

- **Found by:** an independent tester of `keel run`.
- **How it showed:** A Gradle whose script set `GRADLE_OPTS` took an older jar from `~/.m2` as `mavenLocal()`.
- **Cause:** Only that variable named the vetted repository.
- **Fix:** The init script names it too. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_jobs.py::test_a_gradle_whose_script_replaces_its_options_finds_what_maven_has_installed
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
