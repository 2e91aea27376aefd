# deploy-apply-ignores-order-of-upstreams

- **Found by:** an independent tester
- **How it showed:** Swapping two upstreams in the topology changed nothing, with exit 0.
- **Cause:** Tables compare as equal in any order.
- **Fix:** The order is compared too, and a change of it is named.
- **Test:** tests/cluster/test_apply.py::test_the_order_of_the_upstreams_is_applied_and_a_nodes_own_stays_ahead
