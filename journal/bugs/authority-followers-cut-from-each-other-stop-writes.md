# authority-followers-cut-from-each-other-stop-writes

- **Found by:** an independent tester of the fix for access-cut-off-replica-shows-old-address-its-token, which had caused it
- **How it showed:** Of five replicas, each follower reached only the leader. Revocations of 1,500 digests then made no progress for 20 s, and a restart of the leader left none. Before that fix they took 0.9 s and 3.5 s.
- **Cause:** Each large entry and each new link takes a call, and no third replica could confirm the leader's address.
- **Fix:** The peer fetches the others' signed answers ([design](../where-a-whole-token-goes.md#a-replica-that-was-away-once-more)). The same steps took 1.1 s and 5.5 s.
- **Test:** `tests/cluster/test_write_tokens.py::test_followers_that_reach_only_the_leader_make_a_majority`. The test after it has an old address that passes questions on.
- **Cost:** One more route between replicas. In such a split a call waits 0.25 s longer. An empty replica or one of 0.3.0 signs no answer, so it is no witness there.
- **Attempt to break it:** An independent tester cut four followers from each other, and ran `keel revoke` with 1,500 digests after each step: a restart of the leader, two followers paused, two killed and started again, a new key for the leader and for a follower, and a restart of all five. Each took 0.7 to 4.2 s. The check of passed-on answers was only read, and run through its test. The first test fails without the change, and both passed three times on busy cores.
