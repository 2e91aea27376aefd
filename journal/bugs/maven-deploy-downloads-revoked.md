# maven-deploy-downloads-revoked
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `mvn deploy` built with a revoked jar from the host that it deploys to.
- **Cause:** that host was passed on unread, downloads included.
- **Fix:** the exception is deleted, now that uploads are passed on one by one. See [the design](../passing-on-requests.md).
- **Test:** tests/installers/test_jvm_uploads.py::test_a_deploy_takes_no_revoked_file_from_the_host_that_it_deploys_to
- **Cost:** the agent must trust the repository's certificate.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.
