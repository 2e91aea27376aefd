# maven-gradle-needs-upstream-for-admitted

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** Gradle failed on an admitted `pom` artifact while upstream was down.
- **Cause:** It asks for a jar too, and got 503.
- **Fix:** In an outage, the jar of an admitted POM that promises none gets 404. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_an_admitted_pom_that_promises_no_jar_needs_no_upstream
- **Cost:** If upstream does have such a jar and nobody has asked for it before, a build in the outage goes without it. See maven-gradle-outage-drops-jar-of-pom.
- **Attempt to break it:** An independent tester gave such a POM a jar, and found maven-gradle-outage-drops-jar-of-pom.
