# image-skipped-layer-needs-upstream

- **Found by:** an independent tester
- **How it showed:** While upstream was down, an image that had been pulled gave other machines 503 for its base layer.
- **Cause:** The first runtime had that layer from another repository and never asked for it, and intake took blobs only from upstream.
- **Fix:** A blob that another repository has is admitted without a download.
- **Cost:** None. It saves that download.
- **Test:** tests/images/test_pull_through.py::test_a_layer_that_another_repository_has_needs_no_upstream
- **Attempt to break:** An independent tester shared a layer between two upstream repositories and revoked the first image. A fresh machine still pulled the second whole.
