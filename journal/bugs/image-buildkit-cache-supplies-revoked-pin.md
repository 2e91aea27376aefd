# image-buildkit-cache-supplies-revoked-pin

- **Found by:** an independent tester
- **How it showed:** `COPY --from=NAME@sha256:HEX` took a revoked image's files from BuildKit's cache, through keel's wrapper.
- **Cause:** The wrapper judged only stored images, and BuildKit asks no registry for a digest that it has.
- **Fix:** A pinned digest is judged itself, with the images that were pulled by it. The wrapper also reads a `Containerfile` where `docker` is Podman.
- **Test:** tests/containers/test_docker.py::test_buildkits_cache_outlives_no_stop_of_an_image_that_no_store_has
