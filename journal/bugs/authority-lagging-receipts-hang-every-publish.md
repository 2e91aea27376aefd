# authority-lagging-receipts-hang-every-publish

- **Found by:** an independent tester of the core
- **How it showed:** With one follower unable to call the others for 2,000 entries, every publish hung.
- **Cause:** It dated its receipts by its own old commit index. The leader stopped copying at the first majority of receipts, found it void, and began again.
- **Fix:** A receipt counts towards that majority only if it is of the replica's present start and has half of its time left.
- **Test:** `tests/faults/test_slow_replicas.py::test_the_receipts_of_a_replica_that_is_far_behind_hold_up_no_publish`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and found no fault. This fault itself was not injected again.
