# authority-two-missed-replacements-leave-no-majority

- **Found by:** an independent tester
- **How it showed:** Of five replicas, one was away while two others were replaced. The other two crashed, and the three that ran elected nobody.
- **Cause:** That of [the replica that missed one replacement](authority-replica-that-missed-a-replacement-stays-behind.md).
- **Fix:** A replica without a leader asks its peers, and a mirror for a proof, since its peers may have missed as much.
- **Test:** tests/cluster/test_write_tokens.py::test_a_replica_that_missed_two_moves_makes_a_majority_with_the_new_ones
- **Cost:** None known.
