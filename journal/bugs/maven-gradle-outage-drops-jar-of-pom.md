# maven-gradle-outage-drops-jar-of-pom

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** After an outage of upstream, Gradle went on building without the jar of a library whose packaging is `pom`.
- **Cause:** The agent answered 404 for a jar that nobody had looked for, and Gradle cached that.
- **Fix:** Intake lists such a jar with its POM, and a listed one gets 503. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_a_jar_that_its_pom_does_not_promise_is_not_called_absent_in_an_outage (its first form, which wanted the jar, and the tester's script were seen to fail)
- **Cost:** Two more requests to upstream for each such POM. For a POM that 0.3.0 admitted, a jar that nobody has asked for is still unknown.
- **Attempt to break it:** An independent tester saw Gradle get the jar after the outage. During it, Gradle still exits
  0 without the jar, as it does without keel when that jar gets 503 (maven-gradle-succeeds-without-jar-in-outage, open).
  An upstream that answers 403 or 410 for the absent jar does no harm, but with 401 or 500 the POM is unavailable too.
