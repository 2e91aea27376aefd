# authority-one-new-key-makes-mirror-forget

- **Found by:** an independent tester of the fixes to backups, restores and object stores
- **How it showed:** A mirror that was left out of a restore served revoked bytes again, after one replica
  of three had got a new key.
- **Cause:** It gave way once its last beat lacked a majority of the newest keys, and a beat often has no
  more signatures than a majority.
- **Fix:** It gives way only if none of that beat's signers is left
  ([design](../never-lose-by-recovering.md#what-a-second-look-found)).
- **Test:**
  tests/cluster/test_restores.py::test_a_mirror_keeps_its_revocation_until_all_its_signers_are_replaced
- **Cost:** A mirror with a thief's revocations is stale until all the stolen keys are replaced. It still
  forgets a genuine revocation once all its signers are, as after any rotation with a single replica.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
