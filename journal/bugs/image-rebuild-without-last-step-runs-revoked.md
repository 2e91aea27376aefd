# image-rebuild-without-last-step-runs-revoked

- **Found by:** an independent tester
- **How it showed:** A revoked image's Containerfile, built again from Podman's cache without its closing `LABEL`, started with all the revoked layers. So did every other image with those layers from then on.
- **Cause:** The fix of [image-revoked-child-stops-its-base](../open/image-revoked-child-stops-its-base.md) took any named image with the same layers and a shorter history for the revoked one's base.
- **Fix:** That exception is gone. Only an image that the catalog allows frees layers, also for a folder. Where there is no history, an image with more variables counts as the nearer base: an allowed base used to free what was built on its revoked child.
- **Cost:** An unlisted base is refused again with a revoked child that adds no layer. A start does less work than before.
- **Test:** tests/containers/test_derived.py::test_other_settings_do_not_free_a_revoked_images_own_layers and test_a_revoked_image_that_adds_no_layer_spares_its_allowed_base
- **Attempt to break:** None yet.
