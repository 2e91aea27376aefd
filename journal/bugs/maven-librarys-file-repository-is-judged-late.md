# maven-librarys-file-repository-is-judged-late

- **Found by:** an independent tester of the fixes to the builds.
- **How it showed:** Maven compiled against a revoked jar from a `file:` repository that only a library's POM named, and then exited 3.
- **Cause:** A library's POM was read for `system` paths, but not for repositories.
- **Fix:** The agent refuses a POM whose `file:` repository has a stopped file, and sets a cached one aside. A folder that holds the working
  folder is still judged only at the end. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_work.py::test_maven_compiles_against_no_stopped_jar_from_a_librarys_folder.
- **Cost:** A stopped file in such a repository refuses the build even if it is unused, as in a project's own. More POMs are parsed, and
  those folders are read. Not measured.
- **Attempt to break it:** An independent tester named the repository as `file:/`, as `file://localhost`, in CDATA, by a variable and in a profile.
  Each was refused before anything was compiled. A missing folder, and one below `${project.basedir}`, failed no valid build.
