# maven-gradle-script-sets-all-its-variables

- **Found by:** an independent tester of the fixes to the builds.
- **How it showed:** A script that set `JAVA_OPTS`, `GRADLE_OPTS` and `GRADLE_USER_HOME` and started Gradle by its path got a revoked jar.
- **Cause:** Those variables held all of keel's hooks.
- **Fix:** Gradle's start script runs `uname` before Java. A shim of that command asks the agent if both variables are replaced, and ends a
  Gradle with its own home. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_settings.py::test_a_gradle_whose_script_sets_all_its_variables_is_refused
- **Cost:** One more shell for each `uname` below `keel run`; not measured. A script that also puts the system's folders first on `PATH` has
  thrown away all that keel set, and is not vetted.
- **Attempt to break it:** An independent tester started the script in four more ways, and found maven-gradle-shell-option-hides-script.
