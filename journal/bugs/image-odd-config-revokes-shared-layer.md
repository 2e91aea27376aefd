# image-odd-config-revokes-shared-layer

- **Found by:** reading the code.
- **How it showed:** Revoking a one-layer image whose configuration had a field such as `"layers": 1` revoked every image with that layer, for good.
- **Cause:** A configuration that could not be decoded counted as one that names no layers, so the layer was taken for an artifact's only file.
- **Fix:** If its manifest calls such a configuration an image's, the layer is left.
- **Cost:** Copies of that image with another manifest are not revoked: see `image-some-copies-outlive-a-stop`.
- **Test:** tests/images/test_shared_layers.py
- **Attempt to break:** None yet.
