# maven-snapshot-without-pom-is-hidden

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** After `deploy:deploy-file -DgeneratePom=false` of a snapshot, builds kept getting the earlier jar.
- **Cause:** A build without a POM was taken for a deploy that was cut short.
- **Fix:** The page names its files. It still names a whole build as the last, which is all that Gradle reads. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_a_snapshots_file_may_be_deployed_without_a_pom
- **Cost:** If a deploy is cut between its jar and its POM, Maven gets that jar with the POM before.
- **Attempt to break it:** An independent tester deployed two jars and one with a classifier without a POM, revoked the
  last jar, and deployed a whole build. Maven got the newest allowed jar each time. Gradle kept that of the last whole
  build.
