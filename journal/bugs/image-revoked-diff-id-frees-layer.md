# image-revoked-diff-id-frees-layer

- **Found by:** an independent tester
- **How it showed:** A layer that was revoked by its unpacked digest too started again in another compression.
- **Cause:** That tombstone replaced the note by which the hook knew of it.
- **Fix:** As for `authority-merge-of-revoked-layer-ends-leader`.
- **Cost:** None.
- **Test:** tests/containers/test_derived.py::test_a_revoked_layer_does_not_start_in_another_compression
- **Attempt to break:** None yet.
