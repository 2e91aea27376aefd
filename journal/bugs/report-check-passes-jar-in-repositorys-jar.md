# report-check-passes-jar-in-repositorys-jar

- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** An application's jar with a revoked jar in it gave exit 3 alone, and exit 0 in a Maven repository.
- **Cause:** The reader of a repository's folder kept its files from being read as archives.
- **Fix:** A jar that has jars in it is read as an archive too, also in Gradle's cache.
- **Test:** tests/ecosystems/test_layers.py::test_the_jars_inside_a_repositorys_jar_count
- **Cost:** Each jar's list of members is read twice. Not measured.
- **Attempt to break it:** An independent tester tried deeper jars, damaged inner ones and a real repository of 1,405
  packages, and found [report-check-passes-zip-in-repositorys-jar](report-check-passes-zip-in-repositorys-jar.md).
