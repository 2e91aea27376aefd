# image-local-copy-starts

- **How it showed:** An image that was built on the machine on top of a revoked one started, and so did a folder of its files.
- **Cause:** A build has a new manifest and configuration. It shares only layers with the revoked image, as sound images on the same base do. A folder has no digest at all.
- **State:** Open. Refusing whatever begins with all the layers of a stopped image would also refuse a fix that changes the configuration or adds a layer.
  A builder's note of its base could narrow it, but is optional. For a folder, `--strict` already refuses what it cannot tell.
- **Test:** expected failures in tests/known_bugs/test_images.py
