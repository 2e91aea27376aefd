# authority-election-during-upgrade

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** One upgraded replica won an election, and its first entry stopped the four old ones.
- **Cause:** A leader always wrote its own release's format.
- **Fix:** A term's first entry is readable by every release, and the leader resigns after it unless a majority knows its format. See [the design](../replicas-that-differ.md).
- **Test:** `tests/migration/test_rolling.py::test_a_new_leader_among_old_replicas_loses_nothing`
- **Cost:** A second election when that happens.
- **Attempt to break it:** Its script passed again. An independent tester upgraded three and five replicas from 0.3.0 one at a time, under revocations of up to 6,000 digests, while the leader was killed, paused, emptied or had its disk stalled for 20 s. Every write was confirmed, no sampled digest was lost, and no beat was seen older than 17 s.
