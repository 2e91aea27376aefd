# authority-large-revocation-rejected-with-ample-room

- **Found by:** an independent tester of [the check for room](../room-for-an-entry.md)
- **How it showed:** With 1 GiB free, 150,000 digests with a reason of 158 characters were rejected. 0.6.0 had saved them in 195 MiB.
- **Cause:** The estimate counted four leaves for every target if one had a file, and each byte of the reason eight times.
- **Fix:** It counts further leaves only for targets with files, and the reason half.
- **Test:** tests/faults/test_full_replicas.py::test_150000_digests_with_any_reason_fit_into_what_uploads_leave
- **Cost:** On disks with no byte free the estimate is still cautious: the tester's fifth list of 500 digests was rejected, where 0.6.0 saved 32 and then stopped.
