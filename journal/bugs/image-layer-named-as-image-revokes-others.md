# image-layer-named-as-image-revokes-others

- **Found by:** an independent tester
- **How it showed:** `keel revoke REPOSITORY@sha256:LAYER` exited 5, and had revoked every image on that layer.
- **Cause:** A digest that this repository lacked was taken for an image.
- **Fix:** A layer is known from any repository. A digest that is not known to be a manifest is only held.
- **Cost:** While upstream is down, revoking an unpulled image for good takes `sha256:`.
- **Test:** tests/images/test_pull_through.py::test_a_digest_that_is_not_known_to_be_an_image_is_not_revoked
- **Attempt to break:** An independent tester found `image-standard-purl-loses-repository`.
