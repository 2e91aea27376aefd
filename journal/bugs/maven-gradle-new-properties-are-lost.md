# maven-gradle-new-properties-are-lost

- **Found by:** an independent tester of `keel run`.
- **How it showed:** A Gradle by its path did not read the `gradle.properties` that its script had just written.
- **Cause:** Its home had links only to what was there when `keel run` began.
- **Fix:** It is linked again when Gradle is paused. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_jobs.py::test_gradle_reads_the_settings_that_its_script_has_just_written
- **Cost:** Users' homes that are empty no longer share one cache.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
