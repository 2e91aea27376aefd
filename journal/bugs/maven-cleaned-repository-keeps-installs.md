# maven-cleaned-repository-keeps-installs

- **Found by:** an independent tester of the fixes to builds.
- **How it showed:** A job that removed a group from its local repository, or the folder in `~/.m2/settings.xml`, compiled against the snapshot of the job before.
- **Cause:** Installs are in the vetted repository, and nothing in the user's folder stands for them.
- **Fix:** None: it is open. Markers in the user's folder were built, and withdrawn because they erased a fresh install and broke a valid Gradle build.
  See [the attempt](../cleaning-maven-repositories.md).
- **Test:** tests/known_bugs/test_maven.py::test_removing_a_group_from_a_jobs_repository_undoes_its_installs, which is expected to fail.
- **Way round:** Name each job's folder with `-Dmaven.repo.local`, and empty or remove all of it.
