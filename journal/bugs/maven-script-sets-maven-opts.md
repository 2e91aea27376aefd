# maven-script-sets-maven-opts

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** Scripts that set `MAVEN_OPTS`, or `GRADLE_OPTS` and `GRADLE_USER_HOME`, built with a revoked jar through a
  wrapper.
- **Cause:** All of keel's settings were in those variables.
- **Fix:** Maven also gets them in `MAVEN_DEBUG_OPTS`. Gradle meets the checkpoint through `JAVA_OPTS`, and is refused with its
  own home. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `replaced_options`.
- **Cost:** `JAVA_OPTS` is never empty, so a start script that has defaults for that case does not apply them.
- **Attempt to break it:** An independent tester found maven-java-opts-drop-own-security-file, and reproduced the lost defaults.
  Valid Maven builds with their own `MAVEN_OPTS` worked. A script that sets `JAVA_OPTS` too still gives Gradle the revoked jar.
