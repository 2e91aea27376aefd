# deploy-apply-demotes-private-upstream

- **Found by:** an independent tester
- **How it showed:** An unrelated `--apply` moved an upstream from intake's node.toml behind the file's, and a namesake was admitted.
- **Cause:** A node's own keys were put last.
- **Fix:** Each stays before those that followed it.
- **Test:** tests/cluster/test_apply.py::test_the_order_of_the_upstreams_is_applied_and_a_nodes_own_stays_ahead
