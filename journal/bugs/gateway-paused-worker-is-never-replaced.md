# gateway-paused-worker-is-never-replaced

- **Found by:** an independent tester
- **How it showed:** One frozen worker of three made a third of all connections hang for good.
- **Cause:** The first process waited only for a worker's end.
- **Fix:** Each worker's event loop sets a shared byte twice a second. One that has not for 20 s is killed and replaced, as a mirror's is.
- **Cost:** Its connections still wait for those 20 s.
- **Test:** tests/gateway/test_faults.py::test_a_frozen_worker_is_replaced
- **Attempt to break:** An independent tester tried it, and it held.
