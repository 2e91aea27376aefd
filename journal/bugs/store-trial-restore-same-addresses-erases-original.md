# store-trial-restore-same-addresses-erases-original

- **Found by:** an independent tester
- **How it showed:** A trial with the original's addresses erased the original's only copies of a file.
- **Cause:** Equal addresses were taken to mean that the original was gone.
- **Fix:** Every restore and repair notes in its catalog that the stores are not its own, and no replica erases there until `keel admin take-over-stores` or `--take-over-stores`. A mark in the bucket would say no more, since a new epoch is never the marked one. Refusing the restore would have broken it in the middle of an outage.
- **Cost:** One more step after a restore or a repair. Until then, revoked bytes stay in the stores, unserved, and `keel status` warns.
- **Test:** tests/origin/test_trial_restore.py::test_a_new_cluster_erases_nothing_in_the_stores_until_it_is_told_to
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
