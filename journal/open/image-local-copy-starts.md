# image-local-copy-starts

A container that is made from a folder has no digest. The case first shown, an export of a revoked image that Podman still stores, is now refused
(tests/containers/test_derived.py::test_a_folder_with_a_revoked_images_files_does_not_start). Such a container's mounts are judged too.

| Option | |
|---|---|
| Refuse every container whose image is unknown | That is `--strict`. As the default, it would end all of Docker's containers and every valid `--rootfs` |
| Refuse those only while some stop is on disk | Revocations are permanent, so that soon comes to the same |
| Compare names and sizes | An image and its fix can differ in a single byte. The test's two images have equal sizes |
| **Compare all bytes with the store's images** | Chosen. Names and sizes rule most images out first. A folder that matches is read whole at each start; not measured |

It stays open for a folder with a changed file, for one whose image has left the store, and for the folders of containerd and the containers of Docker.
The catalog has digests of layers and not of their files, so without the image there is nothing to compare. Reading Docker's store is possible, and was not tried.
