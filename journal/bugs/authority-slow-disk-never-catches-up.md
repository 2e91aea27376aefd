# authority-slow-disk-never-catches-up

- **Found by:** the check of the promises, on a busy machine
- **How it showed:** 90 s after a fault, two followers were at versions 124 and 127 of 615.
- **Cause:** A replica made one commit of its catalog for each entry, and another for each beat that it kept.
- **Fix:** It applies up to 128 entries in one commit, and keeps all waiting beats in one ([design](../slow-disks-and-busy-cores.md)).
- **Cost:** None known. The leader still applies one entry at a time.
- **Test:** `tests/faults/test_slow_replicas.py::test_a_replica_on_a_slow_disk_catches_up_with_many_versions`, which failed before, and `tests/authority/test_signing.py::test_a_batch_is_signed_as_its_entries_would_be_one_by_one`
- **Attempt to break:** None yet.
