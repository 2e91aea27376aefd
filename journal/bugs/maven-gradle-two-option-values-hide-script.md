# maven-gradle-two-option-values-hide-script

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** `bash -oo errexit pipefail gradlew` with its own variables and home got a revoked jar.
- **Cause:** One value was passed over for each word of options.
- **Fix:** One is passed over for each `o` or `O` in it.
- **Test:** tests/installers/test_jvm_settings.py::test_a_gradle_whose_script_sets_all_its_variables_is_refused
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
