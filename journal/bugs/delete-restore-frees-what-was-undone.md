# delete-restore-frees-what-was-undone

- **Found by:** an independent tester
- **How it showed:** A restored leader freed a file within seconds, while the only mirror that knew of its undo was down.
- **Cause:** Freeing waited only for the replicas' merges.
- **Fix:** The keeping time starts again at a restore, and nothing is freed until each node that it left out is back or removed. See [what pruning may take](../what-pruning-may-take.md).
- **Test:** tests/deleting/test_faults.py::test_nothing_is_freed_while_a_node_that_may_know_of_an_undo_is_away
- **Cost:** A mirror that never returns has to be removed. `keel status` says so.
