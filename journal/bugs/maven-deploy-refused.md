# maven-deploy-refused
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `mvn deploy` was refused for a host that is also a source, or that a parent POM names.
- **Cause:** a host was all open or all closed, by keel's own reading of the POM.
- **Fix:** uploads are passed on to any host but a public registry, and so is the metadata that a deploy edits. See [the
  design](../passing-on-requests.md).
- **Test:** tests/installers/test_jvm_uploads.py::test_a_deploy_arrives_and_keeps_the_versions_that_were_there
- **Cost:** the agent must trust the repository's certificate.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.
