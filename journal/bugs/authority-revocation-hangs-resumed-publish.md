# authority-revocation-hangs-resumed-publish

- **Found by:** an independent tester of the fixes to large publishes
- **How it showed:** A publish went on under a new leader, which was copying its files to a replica when some were
  revoked. The command had not ended 75 s later, with a timeout of 30 s. Without the revocation it took 6 s.
- **Cause:** The leader listed the bytes to copy once. It then tried for ever to copy those that had been erased, while
  its check for missing uploads rightly left them out.
- **Fix:** It lists them again for each try ([design](../whole-publishes.md)).
- **Test:** tests/authority/test_whole_publishes.py::test_a_revocation_while_the_next_leader_copies_the_bytes_ends_the_wait
- **Cost:** None known.
- **Attempt to break it:** An independent tester repeated the case on real processes, where the publish ended 3 s after the revocation, and read the loop for other ways to wait for ever. Nothing was found.
