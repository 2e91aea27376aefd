# maven-revoked-snapshot-blocks-its-fix

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `mvn deploy` of a fix failed once the snapshot's builds were revoked.
- **Cause:** Maven reads the snapshot's page for the next number, and got 403.
- **Fix:** The page names the last stopped build, whose files are refused. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_a_revoked_snapshot_gives_the_number_for_its_fix
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
