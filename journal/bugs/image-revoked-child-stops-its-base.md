# image-revoked-child-stops-its-base

- **Found by:** an independent tester
- **How it showed:** After the revocation of an image that only added ENV to an unlisted base, that base no longer started.
- **Cause:** Equal layers counted as "built on", in both directions.
- **Fix:** The histories decide, where they agree on the steps that made the layers. A history that was rewritten or left out frees nothing. History alone was tried first and failed: Buildah records none on a base that has none. So with equal histories, an image must have what every build inherits: the names of the variables, and a date. That freed [too much](image-cached-rebuild-runs-revoked.md), and now applies only where the base is known.
- **Cost:** A base that differs in none of these from its stopped child is still refused, since nothing shows which came first. Time not measured.
- **Test:** tests/containers/test_derived.py::test_a_revoked_image_that_adds_no_layer_spares_its_base
- **Attempt to break:** An independent tester found `image-cached-rebuild-runs-revoked`.
