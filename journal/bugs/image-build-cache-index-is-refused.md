# image-build-cache-index-is-refused

- **Found by:** an independent tester
- **How it showed:** BuildKit's cache was refused.
- **Cause:** Every entry of an index was taken for a manifest.
- **Fix:** Entries with a layer's or the cache's type are blobs.
- **Cost:** not measured
- **Test:** tests/images/test_pushes_under_way.py::test_a_build_cache_may_be_an_index_of_blobs
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
