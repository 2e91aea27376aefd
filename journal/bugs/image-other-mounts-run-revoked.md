# image-other-mounts-run-revoked

- **Found by:** an independent tester
- **How it showed:** Under `--strict`, a revoked image's programs ran through `--mount type=image,subpath=/bin` and a build's `RUN --mount=from=IMAGE,rw`.
- **Cause:** Podman puts a bind mount, an overlay or both between the store and the container. The hook followed only one bind mount, and only in builds.
- **Fix:** Every source is followed through the mount table, along bind mounts and overlays' lower folders, until it reaches a store.
- **Cost:** Each start by Podman reads the mount table; not measured.
- **Test:** tests/containers/test_derived.py::test_no_kind_of_mount_shows_a_revoked_image
- **Attempt to break:** An independent tester tried it, and it held.
