# authority-stalled-leader-disk-stops-all-installs

- **Found by:** an independent tester of the core
- **How it showed:** 40 s into a stall of the leader's disk nothing could be revoked, and every install was refused.
- **Cause:** The leader waited for its disk in a thread, and went on sending heartbeats.
- **Fix:** A leader resigns when it is 4 s behind a majority of the others, and does not stand while its disk has work left. See [the design](../slow-replicas.md).
- **Test:** `tests/faults/test_slow_replicas.py::test_a_leader_whose_disk_stalls_is_replaced`, and the same name in `tests/consensus/test_slow.py`
- **Cost:** An election whenever the leader's disk is that much slower than the others'.
- **Attempt to break it:** An independent tester upgraded three and five replicas from 0.3.0 one at a time, under revocations of up to 6,000 digests, while the leader was killed, paused, emptied or had its disk stalled for 20 s. Every write was confirmed, no sampled digest was lost, and no beat was seen older than 17 s.
