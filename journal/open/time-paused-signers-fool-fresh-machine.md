# time-paused-signers-fool-fresh-machine

- **Found by:** a review of the journal
- **How it shows:** A region's signers stand still together, with both their clocks, while the region is cut off from the replicas. A fresh machine then takes their old time, and installs what was revoked meanwhile. More than f signers tell a wrong time, so it is outside [P3's assumptions](../../spec/guarantees.md).
- **Why it is open:** The machine sees exactly what one with a fast clock sees in a short outage of the replicas: the same beat, the same stamps and the same clock. The promises have that one install. Letting the wall clock refuse would close this, and end the grace for every machine whose clock is fast. Where the replicas are in reach, the signers have the right time again within 5 s.
- **Test:** `tests/known_bugs/test_nodes_open.py`
