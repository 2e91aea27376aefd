# authority-second-replacement-stops-installs

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A second `replace-replica` was accepted while the first old machine ran, and all signing stopped.
- **Cause:** The check counted that machine.
- **Fix:** It counts only replicas that hold their present key. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_a_replica_that_has_been_shut_out_counts_for_no_majority`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
