# restore-replacing-replicas-drops-revocation

- **Found by:** an independent tester
- **How it showed:** A restore left out the only mirror that knew of a revocation. All the replicas were then replaced, and the mirror dropped its catalog and served the package.
- **Cause:** A catalog whose keys are all replaced may be a thief's, so it was never looked at.
- **Fix:** If the restore has left that node out, the leader takes its revocations as holds, which a person can end. The mirror names its other writes, and stays stale until they are repeated.
- **Test:** tests/cluster/test_restores.py::test_what_a_left_out_mirror_knows_outlasts_all_the_keys_that_signed_it
