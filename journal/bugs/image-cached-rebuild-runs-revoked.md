# image-cached-rebuild-runs-revoked

- **Found by:** an independent tester
- **How it showed:** A rebuild from Podman's cache with another label had exactly a revoked image's layers, and started.
- **Cause:** The fix of [image-revoked-child-stops-its-base](../open/image-revoked-child-stops-its-base.md) freed whatever differed in a step after the last layer, although the layers were the revoked image's own.
- **Fix:** Steps count only where an earlier, named image has all of the stopped image's layers. Otherwise the layers are enough. We took the cache's images for nameless, but Buildah gives each a temporary name, which must not count.
- **Cost:** Another image on the same base is refused if this machine has never had that base itself. Time not measured.
- **Test:** tests/containers/test_derived.py::test_other_settings_do_not_free_a_revoked_images_own_layers
- **Attempt to break:** An independent tester found [image-rebuild-without-last-step-runs-revoked](image-rebuild-without-last-step-runs-revoked.md), whose fix replaces this one.
