# client-lone-address-waits-on-dead-connection

- **Found by:** an independent tester of the fleet
- **How it showed:** Behind a load balancer or a forgetful NAT, an install waited 16 s on a dead connection. It now takes 0.9 s in the same check.
- **Cause:** A hedge went only to another address, and an address was asked again only once its attempt had timed out.
- **Fix:** A second connection to the same address is another source ([design](../one-policy-for-choosing.md)).
- **Test:** tests/client/test_one_connection.py::test_a_dead_connection_to_the_only_address_is_replaced, two in tests/client/test_slow_sources.py, and `dead-connection` in tests/bench/test_simulator.py
- **Cost:** An address that is silent and not busy gets up to ten connections in 30 s, where it got two.
- **Attempt to break it:** None by an independent tester.
