# maven-gradle-home-lacks-own-files

- **Found by:** an independent tester of the clients.
- **How it showed:** A build did not find a script that the user keeps in `~/.gradle`.
- **Cause:** Keel's home had links to six fixed names.
- **Fix:** It links all but Gradle's own state. Jars there are judged like other local files. See [the design](../valid-builds.md).
- **Test:** tests/installers/test_jvm_settings.py::test_gradle_finds_the_users_files_in_its_home_and_they_are_judged
- **Cost:** None known.
- **Attempt to break it:** An independent tester used the project's own `.gradle` as the home, with the configuration cache and offline. It built, and was refused after a revocation.
