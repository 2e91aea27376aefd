# authority-slow-syncs-leave-no-leader

- **Found by:** an independent tester of the core
- **How it showed:** While syncs took 3 s on two replicas of three there was no leader, and installs were refused.
- **Cause:** Answers to heartbeats waited for the disk, and no timeout grew.
- **Fix:** Heartbeats are answered during a save, and the wait for votes doubles with each failed term. See [the design](../slow-replicas.md).
- **Test:** `tests/faults/test_slow_replicas.py::test_syncs_of_seconds_on_both_followers_stop_nothing` and `tests/consensus/test_slow.py::test_a_leader_is_elected_however_the_survivors_syncs_differ`
- **Cost:** After several failed terms in a row, the next election can wait up to 19 s.
- **Attempt to break it:** An independent tester read the change and found no fault. This fault itself was not injected again.
