# maven-gradle-unpacks-revoked-jar

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** Gradle builds a fat jar from a revoked jar with `from zipTree(...)`.
- **Cause:** A task's inputs show the unpacked files, and not the archive behind them.
- **Fix:** The init script asks each task's inputs for the archives behind them, and judges `.zip` inputs too. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `unpacked_jar`. It has no case for a
  `.zip`.
- **Cost:** It uses an internal interface of Gradle's, which only the Gradle of the matrix was tried with. Those archives are
  hashed.
- **Attempt to break it:** An independent tester tried a filtered `zipTree` in a closure, `collect { zipTree(it) }` and a `Copy` task. Each was
  refused, and unpacking the build's own zip worked.
