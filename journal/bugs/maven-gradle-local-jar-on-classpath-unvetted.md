# maven-gradle-local-jar-on-classpath-unvetted

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** A revoked jar was compiled against if a source set named it, or its `fileTree` had a `builtBy`.
- **Cause:** Only file dependencies without a task behind them were judged.
- **Fix:** The archives among each task's inputs are judged before it runs. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `tasks_jar`.
- **Cost:** Each task's inputs are listed once more. Not measured.
- **Attempt to break it:** An independent tester ran valid builds with generated inputs, isolated projects and configuration on
  demand, which worked, and found maven-gradle-unpacks-revoked-jar.
