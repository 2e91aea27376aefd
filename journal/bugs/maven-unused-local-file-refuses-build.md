# maven-unused-local-file-refuses-build

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** Maven and Gradle were refused for a revoked file in a folder, which they did not use.
- **Cause:** Whole folders were judged.
- **Fix:** Maven is kept from copying that file, and Gradle is judged by what it resolves. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_unused.py
- **Cost:** A stopped `-SNAPSHOT` file in a folder still refuses Maven.
- **Attempt to break it:** An independent tester paused a build while others failed or ended, the agent was killed and the cache was pruned. The stopped jar never got through. But a build beside it is refused a valid jar of the same name, which is open.
