# image-converted-archive-starts-revoked

- **Found by:** an independent tester
- **How it showed:** A revoked image of Docker's format started after `skopeo copy` to an OCI archive and `podman load`.
- **Cause:** The conversion writes a new configuration and manifest, and only those two led to a stop.
- **Fix:** A stopped manifest is noted on its top layer too, and an unlisted image that has exactly its layers stops with it, unless it is built on an allowed image that is as near. The hook now always sends an unlisted image's bases, since they can free it.
- **Cost:** One more leaf for each stopped image, and one more question at a start; not measured. A layer keeps the notes of the last 16 images.
- **Test:** tests/containers/test_derived.py::test_an_archive_with_a_revoked_images_layers_and_another_config_does_not_start
- **Attempt to break:** An independent tester revoked an image that only adds ENV to an allowed base, which stopped an unrelated archive on that base (image-revoked-child-stops-allowed-bases-children).
