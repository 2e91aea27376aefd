# image-saved-and-loaded-starts

- **Found by:** an independent tester
- **How it showed:** A revoked image started after `podman save` and `podman load`.
- **Cause:** The load writes a new manifest, and nothing in the catalog led from a configuration to its manifests.
- **Fix:** The leader notes a stopped manifest on its configuration's leaf, and the agent follows that.
- **Cost:** One leaf for each stopped manifest. Stops from before this change get it when they are repeated.
- **Test:** tests/containers/test_runtimes.py::test_an_image_from_another_machines_archive_is_stopped
- **Attempt to break:** An independent tester tried it, and it held.
