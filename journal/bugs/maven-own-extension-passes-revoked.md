# maven-own-extension-passes-revoked

- **Found by:** an independent tester.
- **How it showed:** `./mvnw -Dmaven.ext.class.path=own.jar compile` of an up-to-date project exited 0 long after its dependency was revoked. So did a script that emptied `MAVEN_OPTS` and `MAVEN_DEBUG_OPTS`.
- **Cause:** Only keel's extension opens the jars when nothing is compiled, and only the last list of extensions counts. The gate looked at two of the places that can name one.
- **Fix:** `Build.options` has every place, in Maven's order. A script whose last list lacks keel's extension or one of the user's, or that has replaced `MAVEN_OPTS`, goes to the launcher, which joins the lists. A JVM that still lacks one is refused.
- **Tests:** tests/installers/test_jvm_stops.py::test_a_maven_by_its_path_fails_for_a_stopped_jar_whatever_extensions_it_names, and the next.
- **Cost:** Such a script waits for a launcher. Where none can help, Maven is now refused: in a sandbox with an extension of its own, below a mavenrc that replaces both variables, and as a JVM that is started without `$MAVEN_OPTS`.
