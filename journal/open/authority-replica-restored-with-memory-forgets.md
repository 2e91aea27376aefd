# authority-replica-restored-with-memory-forgets

- **Found by:** an audit of the caveats in the manual
- **How it shows:** In the simulator, a replica stores a write with the leader, and is put back to a moment before, memory and all. The leader dies, and the other two go on without the write.
- **Why it is open:** No fix is possible with majorities. Such a replica is in exactly the state of one that was paused before the write, and so is the third. P2 has those two go on. Restore a replica from its disk alone: it then starts, and recovers before it votes.
- **Test:** `tests/known_bugs/test_core.py`
