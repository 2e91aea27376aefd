# image-team-stops-others-by-unpacked-layer

- **Found by:** an independent tester
- **How it showed:** A team that pushed a base layer uncompressed and revoked it kept every image on that base from starting.
- **Cause:** The fix of `image-revoked-layer-runs-in-podmans-build` had the hook obey any tombstone at an unpacked digest. See [copies of images](../copies-of-images.md#wrong-guesses).
- **Fix:** The leader revokes that digest in reverse, and the hook asks by it. No file has such a digest, so no team can revoke it.
- **Cost:** A second lookup at a start; not measured.
- **Test:** tests/images/test_unpacked_layers.py::test_a_team_that_revokes_a_layers_unpacked_bytes_as_a_file_stops_no_image
- **Attempt to break:** An independent tester had a team's token revoke the reversed digest after trying to name it as a foreign layer, in an index and as a subject. The first two pushes and all three revocations were refused. An independent tester found that revoking the unpacked digest too erased the note, so that the layer ran again, and that the note ended the leader in a late merge.
