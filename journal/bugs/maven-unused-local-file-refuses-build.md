# maven-unused-local-file-refuses-build

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** Maven and Gradle were refused for a revoked file in a folder, which they did not use.
- **Cause:** Whole folders were judged.
- **Fix:** Maven is kept from copying that file, and Gradle is judged by what it resolves. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_unused.py
- **Cost:** A stopped `-SNAPSHOT` file in a folder still refuses Maven.
