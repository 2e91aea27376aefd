# image-artifact-revokes-image-with-its-file

- **Found by:** an independent tester
- **How it showed:** Revoking an artifact whose only file was an image's layer revoked that image for good.
- **Cause:** The file was revoked so that the artifact's copies would stop.
- **Fix:** The file is spared if an image has it. The copies are then stopped by all their blobs.
- **Cost:** An image that is pushed with that layer only later is still refused, with the artifact's reason.
- **Test:** tests/images/test_stops_of_copies.py::test_an_artifact_whose_file_is_an_images_layer_spares_that_image
