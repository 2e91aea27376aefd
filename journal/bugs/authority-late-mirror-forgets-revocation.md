# authority-late-mirror-forgets-revocation

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A mirror that was down during a restore dropped its revocation, and served the bytes
  again.
- **Cause:** It took any signed catalog with a higher version.
- **Fix:** It keeps its catalog if the new one lacks a revocation, and names that
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_mirror_that_was_left_out_keeps_its_revocation_and_names_it
- **Cost:** That mirror is stale until the revocation is made again. A bulk load takes one more pass, not
  measured.
- **Attempt to break it:** An independent tester tried key rotations, and versions newer than the backup,
  and found [two](authority-one-new-key-makes-mirror-forget.md)
  [gaps](authority-mirror-waits-for-impossible-revocation.md).
