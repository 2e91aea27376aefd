# client-refusal-calls-revoked-file-held

- **Found by:** an independent tester
- **How it showed:** A refused `keel fetch --json` of 2,500 files named a version in which a file was revoked, and called that file held.
- **Cause:** A call that had found one revoked file did not prove its holds again when a slower batch brought a newer version, and it named that version.
- **Fix:** Such a call proves holds again at the head, without asking the replicas, and names the version of its newest proof.
- **Test:** tests/faults/test_slow_batches.py::test_a_file_is_not_called_held_in_a_version_that_has_revoked_it
- **Cost:** One more round trip, where a call has both revoked and held files and the version has moved. A write during that round trip can still part the proofs of two batches.
- **Attempt to break it:** An independent tester read the change and ran its test, and found nothing beyond the cost above.
