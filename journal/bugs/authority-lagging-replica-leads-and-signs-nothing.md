# authority-lagging-replica-leads-and-signs-nothing

- **Found by:** an independent tester of the core
- **How it showed:** A replica that had missed 3,000 writes won an election, and saved and signed nothing until it had applied them.
- **Cause:** A replica could stand whatever it had yet to apply.
- **Fix:** It does not stand with a backlog. If it wins before it knows of one, it resigns after 4 s. See [the design](../slow-replicas.md).
- **Test:** `tests/consensus/test_slow.py::test_a_replica_does_not_stand_before_it_has_applied_its_backlog`, in the simulator
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and found no fault. This fault itself was not injected again.
