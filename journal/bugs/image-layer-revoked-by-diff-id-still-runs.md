# image-layer-revoked-by-diff-id-still-runs

- **Found by:** an independent tester
- **How it showed:** Revoking the only digest of a layer that `podman inspect` shows exited 0, and stopped nothing.
- **Cause:** Pulls and the hook look only at the reversed diff ID, which the leader wrote only for a layer that a manifest names.
- **Fix:** The stop of any digest that no file has leaves a note there: see [unpacked digests](../unpacked-digests.md#stopping-a-diff-id). A hold and `keel who`, which had found no fetch, take a diff ID that the leader has on record.
- **Test:** tests/images/test_unpacked_layers.py::test_a_diff_id_stops_the_images_with_its_layer, and tests/containers/test_derived.py::test_a_layer_is_stopped_by_the_diff_id_that_podman_shows
- **Cost:** One more leaf for each such digest. In a catalog with images, a bulk revocation of them is no longer surveyed in parallel.
