# image-podman-mount-runs-revoked

- **Found by:** an independent tester
- **How it showed:** `podman run --mount type=image` ran a revoked image's programs.
- **Cause:** The hook read only the container's own image.
- **Fix:** It judges every mount that lies in the store.
- **Cost:** A mount is refused if any stored image with just those layers is stopped.
- **Test:** tests/containers/test_runtimes.py::test_a_revoked_image_runs_in_no_build_no_mount_and_nothing_built_on_it
- **Attempt to break:** An independent tester found `image-other-mounts-run-revoked`.
