# authority-mirror-waits-for-impossible-revocation

- **Found by:** an independent tester of the fixes to backups, restores and object stores
- **How it showed:** A mirror that was left out of a restore stayed stale, and named a version for which
  `keel revoke` said "not in the catalog".
- **Cause:** That version was published after the backup, and a version of one's own cannot be revoked
  without files.
- **Fix:** For files that were published here and that the new catalog lacks, the mirror asks only for their
  tombstones ([design](../never-lose-by-recovering.md#what-a-second-look-found)).
- **Test:**
  tests/cluster/test_restores.py::test_a_mirror_that_was_left_out_can_be_satisfied_about_a_later_version
- **Cost:** That version's number can be published again, with other bytes.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
