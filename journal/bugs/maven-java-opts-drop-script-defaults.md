# maven-java-opts-drop-script-defaults

- **Found by:** an independent tester of the fixes.
- **How it showed:** A start script below `keel run` did not apply its defaults for an empty `JAVA_OPTS`.
- **Cause:** That variable held Gradle's second hook.
- **Fix:** The leased library has taken its place. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_settings.py::test_a_start_script_applies_its_defaults_for_an_empty_java_opts
- **Cost:** A script that also replaces `LD_LIBRARY_PATH` is left to the shim of `uname` and the launcher's search.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
