# run-offline-uv-misses-its-restored-cache

- **Found by:** an independent tester.
- **How it showed:** An offline uv that had lost keel's variables missed its own full cache.
- **Cause:** The launcher that gave them back also gave it keel's cache.
- **Fix:** It keeps its own if that has more of what is wanted and no built wheel. The gate vets what it takes.
- **Test:** tests/installers/test_own_caches.py::test_an_offline_uv_without_keels_variables_keeps_its_full_cache
- **Cost:** A cache with a wheel that was built from an sdist is still not used, since keel cannot tell what built it.
- **Status:** Only narrowed. [Still open](../open/run-offline-uv-misses-its-restored-cache.md): a cache that has a built wheel is not used at all.
