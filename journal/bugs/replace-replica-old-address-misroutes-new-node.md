# replace-replica-old-address-misroutes-new-node

- **Found by:** an independent tester
- **How it showed:** Intake was added at the address that a replica had left, and mirrors sent its calls to that replica.
- **Cause:** Nodes follow a replica's move by its address.
- **Fix:** No node may be added at such an address.
- **Test:** tests/cluster/test_apply.py::test_no_node_takes_the_address_that_a_replica_has_left
- **Cost:** The machine needs another port.
