# authority-merge-of-revoked-layer-ends-leader

- **Found by:** an independent tester
- **How it showed:** After a restore, the leader exited when it merged a mirror that knew of a layer's revocation.
- **Cause:** The fix of `image-team-stops-others-by-unpacked-layer` stored a note as a hold whose `via` was no target, and the merge parsed it.
- **Fix:** There is no such note now, but an ordinary tombstone.
- **Cost:** None.
- **Test:** tests/images/test_copies.py::test_a_late_merge_brings_back_a_layers_revocation
- **Attempt to break:** An independent tester revoked a layer twice, restored an earlier backup and started the mirror late. The merge ended and the leader stayed up.
