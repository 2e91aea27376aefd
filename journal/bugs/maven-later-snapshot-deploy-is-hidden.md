# maven-later-snapshot-deploy-is-hidden

- **Found by:** an independent tester of the clients.
- **How it showed:** Of two deploys that overlapped, consumers kept getting the one that was saved first.
- **Cause:** Builds were ordered by their timestamps, which say when a machine began to build.
- **Fix:** Where timestamps and numbers disagree, the later upload wins. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_the_snapshot_that_was_deployed_last_is_named
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
