# maven-public-namesake-beats-private-repository
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** Gradle got a stranger's jar from its private repository's address, for a range and during a 503.
- **Cause:** Maven's listings were never compared, and a 404 or a 503 for a file counted as agreement.
- **Fix:** a repository lists only the versions that it has, and each file must be there. See [the
  design](../vouching-for-namesakes.md).
- **Test:** tests/maven/test_other_repositories.py::test_a_repository_lists_only_versions_that_it_has
- **Cost:** one more request for each listing, and the next repository is asked after a 404, as without keel. Not measured.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.
