# install-vendored-copy-refuses-build

- **Found by:** an independent tester
- **How it showed:** `keel install` and `keel run -- uv sync` exited 3 for a valid sdist whose build backend vendors other releases with their `.dist-info`, as setuptools does.
- **Cause:** Two pieces of code said what a cached copy is. The search of a cache stops at the first package. The gate's questions went by the last part of a path alone, so a vendored `.dist-info` counted as a restored copy of its release.
- **Fix:** The gate's paths count only where the search would have reached them (`copies_among`). What lies deeper is compared as the outer package's files. That covers a `node_modules` in a wheel, and an npm package's test data too.
- **Cost:** One listing of each folder above a cached Python package that the gate asks about. Not measured.
- **Test:** tests/installers/test_restored_caches.py::test_what_a_build_backend_vendors_is_not_taken_for_restored
