# authority-restore-stuck-without-lost-machine

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a restore with one machine gone, the other two replicas waited for ever, and no command helped.
- **Cause:** An empty disk could never be vouched for.
- **Fix:** It can be beside a restore that has not gone on yet, and `keel status` prints the command. See [the design](../replicas-that-differ.md).
- **Test:** `tests/cluster/test_membership.py::test_a_restore_goes_on_without_a_machine_that_is_gone`
- **Cost:** A new optional field in a replica's status.
- **Attempt to break it:** An independent tester tried five replicas, with the restore on the last that runs, and found [a regression](authority-vouch-starts-without-the-restore.md), now fixed.
