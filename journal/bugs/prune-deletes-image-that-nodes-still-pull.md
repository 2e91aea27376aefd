# prune-deletes-image-that-nodes-still-pull

- **Found by:** an independent tester
- **How it showed:** `--older-than` deleted an image that containerd had just pulled through a gateway.
- **Cause:** With the layers present, a pull is one HEAD request, and only GET was recorded.
- **Fix:** A gateway also records a manifest's HEAD, and a 304.
- **Test:** tests/deleting/test_prune.py::test_an_install_from_a_cache_and_a_pull_without_a_download_are_use
- **Cost:** `keel who` lists those callers too.
