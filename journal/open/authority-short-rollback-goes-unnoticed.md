# authority-short-rollback-goes-unnoticed

- **Found by:** a review of the specifications
- **How it shows:** In the simulator, a replica is restored with its memory within 0.9 s of the snapshot, after it has confirmed a write. If the other replica that has the write then fails, it elects a leader that lacks it.
- **Why it is open:** Its state and clocks are those of a replica that has stalled for a moment, as on any busy machine. Recovering after each such stall would stop the authority whenever another replica is down. A counter that the hypervisor keeps would tell them apart, but Linux gives programs none on most hosts.
- **Test:** `tests/known_bugs/test_nodes_open.py`
