# stop-all-versions-prompt-destroys-fix

- **Found by:** an independent tester of the core
- **How it showed:** A fix that was published while `keel revoke --all-versions` waited at its question was revoked for
  good, though the preview had not shown it.
- **Cause:** The write was dated after the answer.
- **Fix:** It has the version of the preview ([design](../dating-a-command.md#what-else-has-a-date)).
- **Test:** tests/stops/test_overlaps.py::test_revoking_all_versions_spares_a_fix_that_is_published_while_it_waits
- **Cost:** None known.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
