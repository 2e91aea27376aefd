# maven-gradle-shell-option-hides-script

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** `bash -eo pipefail gradlew` with its own variables and home got a revoked jar.
- **Cause:** The option's value was taken for the script.
- **Fix:** The values of a shell's options are passed over. See [the design](../valid-builds.md).
- **Test:** tests/installers/test_jvm_settings.py::test_a_gradle_whose_script_sets_all_its_variables_is_refused
- **Cost:** None known.
- **Attempt to break it:** An independent tester gave the shell four more sets of options, and found
  [maven-gradle-two-option-values-hide-script](maven-gradle-two-option-values-hide-script.md). The known gap with
  `/usr/bin` first on `PATH` repeats (maven-gradle-system-path-gets-revoked, open).
