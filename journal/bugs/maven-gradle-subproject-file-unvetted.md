# maven-gradle-subproject-file-unvetted

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** An application was packaged with a revoked jar that its subproject named as a file.
- **Cause:** Only the resolved configuration's own file dependencies were read.
- **Fix:** The files of the whole resolved graph are judged. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `subprojects_jar`.
- **Cost:** Not measured.
- **Attempt to break it:** An independent tester ran valid builds with generated inputs, isolated projects and configuration on
  demand, which worked, and found maven-gradle-unpacks-revoked-jar.
