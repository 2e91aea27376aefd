# maven-gradle-shell-option-hides-script

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** `bash -eo pipefail gradlew` with its own variables and home got a revoked jar.
- **Cause:** The option's value was taken for the script.
- **Fix:** The values of a shell's options are passed over. See [the design](../valid-builds.md).
- **Test:** tests/installers/test_jvm_settings.py::test_a_gradle_whose_script_sets_all_its_variables_is_refused
- **Cost:** None known.
