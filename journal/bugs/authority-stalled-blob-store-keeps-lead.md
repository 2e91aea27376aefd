# authority-stalled-blob-store-keeps-lead

- **Found by:** an independent tester
- **How it showed:** While one sync of the leader's blob store hung, every publish timed out, and `keel status` had no warning.
- **Cause:** Only errors of that store counted as trouble.
- **Fix:** Its work is timed. After 15 s for one piece, the replica warns and gives up the lead, at most once in `max-age`.
- **Cost:** Not measured.
- **Test:** tests/faults/test_hindered_writes.py::test_a_leader_whose_store_of_files_hangs_gives_way
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
- **Since:** [Slow replicas](../slow-replicas.md) still lists it as open, but is older than this fix. The script that first showed it passes on 0.6.1.
