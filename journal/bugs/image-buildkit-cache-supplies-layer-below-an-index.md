# image-buildkit-cache-supplies-layer-below-an-index

- **Found by:** an independent tester
- **How it showed:** After a layer's revocation, a new `COPY --from` of a multi-platform image took its file from BuildKit's cache, and the result started.
- **Cause:** BuildKit asks the agent only for the index. `_manifest` judges unpacked layers only for a single image, and the wrapper only stored or pinned names.
- **Fix:** None yet. It is [open](../open/image-buildkit-cache-supplies-layer-below-an-index.md).
- **Test:** tests/known_bugs/test_remainders_docker.py::test_buildkits_cache_gives_no_revoked_layer_of_an_image_below_an_index, which is expected to fail
