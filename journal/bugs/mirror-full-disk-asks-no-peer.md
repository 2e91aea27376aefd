# mirror-full-disk-asks-no-peer

- **Found by:** an independent tester of the mirrors
- **How it showed:** With a full disk and no replica in reach, a large file that the peer had got 502.
- **Cause:** What could not be stored was relayed from the replicas alone.
- **Fix:** After the replicas, the mirrors of the file's route are asked, directly. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/mirror/test_faults.py::test_a_mirror_whose_disk_is_full_passes_on_a_peers_bytes_in_an_outage`
- **Cost:** None known. Replicas that are silent, not dead, are each waited for first.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
