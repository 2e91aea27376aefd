# maven-settings-repositories-are-merged

- **Found by:** an independent tester of the fixes to Maven and Gradle.
- **How it showed:** Of two jobs whose `settings.xml` named a `localRepository` each, one compiled against the other's snapshot, with exit 0.
- **Cause:** Only the property `maven.repo.local` selected a vetted repository.
- **Fix:** The settings select one too. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_jobs.py::test_jobs_whose_settings_name_a_repository_each_do_not_share_what_they_install
  and ::test_maven_and_gradle_follow_the_repository_in_the_users_settings
- **Cost:** A Maven that a script starts by its path, with `-s` and a `localRepository` of its own, is refused until `keel run --` is in front of it.
  Each command's start reads `~/.m2/settings.xml`; not measured.
- **Attempt to break it:** an independent tester tried settings with a namespace, a comment, a space and `${env.JOB}`, also with a Maven
  started by its path. The jobs stayed apart. Removing the first job's folder goes unnoticed: maven-cleaned-repository-keeps-installs.
