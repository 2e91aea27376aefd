# maven-java-opts-drop-own-security-file

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** A Java program below `keel run` silently loses the security settings that its start script names before
  JAVA_OPTS. 0.3.0 did not have it.
- **Cause:** JAVA_OPTS names the leased file as `java.security.properties`, and Java reads only the last such file.
- **Fix:** The agent adds the program's own file to what it reads there. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_work.py::test_a_program_keeps_the_security_settings_that_it_names_before_java_opts.
- **Cost:** Programs that wait at the checkpoint at the same moment read each other's additions. A file that is named with `==`
  adds to Java's settings and does not replace them, and one on the web is not fetched.
- **Attempt to break it:** An independent tester only read the change and ran the reproduction again, which passes.
