# maven-gradle-cache-keeps-borrowed-jar

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** A revoked jar that another module's metadata named kept coming from Gradle's cache.
- **Cause:** Gradle files it under that other module, and only its own folder was erased.
- **Fix:** Files that were not served under the name that they have there are judged by digest before each build. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `borrowed_jar`.
- **Cost:** Gradle's cache is listed before and after each build. Not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
