# image-buildkit-cache-supplies-layer-below-an-index

- **Found by:** an independent tester
- **How it showed:** After a layer's revocation, a new `COPY --from` of a multi-platform image took its file from BuildKit's cache, and the result started.
- **Cause:** BuildKit asks the agent only for the index. `_manifest` judges unpacked layers only for a single image, and the wrapper only stored or pinned names.
- **Fix:** The agent judges the unpacked layers of an index's admitted platforms, at any depth, and refuses the index if one is stopped. The cost: a request for an index reads those manifests and configurations. One whose bytes a restore has lost is passed over, so that other platforms can be pulled.
- **Test:** tests/containers/test_docker_indexes.py, tests/images/test_unpacked_layers.py::test_a_diff_id_stops_an_index_since_a_builder_with_a_cache_asks_for_no_more
