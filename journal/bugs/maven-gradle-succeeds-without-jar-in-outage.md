# maven-gradle-succeeds-without-jar-in-outage

- **Found by:** an independent tester of the fixes.
- **How it showed:** During an outage of upstream, Gradle exited 0 without the jar of a library with packaging `pom`.
- **Cause:** The jar was not admitted with its POM, and Gradle passes over any error for it.
- **Fix:** It is admitted with the POM, and Gradle gets that POM only if the jar can be had. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/maven/test_pages.py::test_gradle_gets_no_pom_whose_optional_jar_cannot_be_had
- **Cost:** One more lookup for each POM. Gradle is refused such a POM also where it is only a parent.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
