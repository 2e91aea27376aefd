# maven-cut-deploy-breaks-consumers

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** A deploy that was cut after its POM broke builds that use a range or the snapshot.
- **Cause:** A version was listed once it had any file.
- **Fix:** It is listed once it has a POM, and code unless the POM promises none. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_half_a_deploy_is_not_offered
- **Cost:** A version without a POM, among others that have one, is found only by its exact name. Attached files may still come later.
- **Attempt to break it:** An independent tester deployed a snapshot's jar without a POM, and found maven-snapshot-without-pom-is-hidden.
