# image-podman-build-runs-revoked-base

- **Found by:** an independent tester
- **How it showed:** `podman build` ran a revoked base image, and its result started.
- **Cause:** Buildah does not read `hooks_dir`, and without root it reads no folder of hooks at all. Nor did the hook know its bundles.
- **Fix:** A `containers.conf` makes keel's wrapper the runtime. The hook follows Buildah's bind mounts to the store. An unlisted image stops with one whose layers it starts with.
- **Cost:** not measured
- **Test:** tests/containers/test_runtimes.py::test_a_revoked_image_runs_in_no_build_no_mount_and_nothing_built_on_it
- **Attempt to break:** An independent tester found `image-outage-build-runs-revoked-base`, `image-other-mounts-run-revoked`, `image-revoked-child-stops-its-base`.
