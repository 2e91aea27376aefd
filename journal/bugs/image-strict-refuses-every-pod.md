# image-strict-refuses-every-pod

- **Found by:** an independent tester
- **How it showed:** Under `--strict` no pod of Podman's started.
- **Cause:** A pod's own container is made from an empty folder, and every folder was refused.
- **Fix:** A folder with no file that has content is judged by what it mounts.
- **Cost:** None.
- **Test:** tests/containers/test_derived.py::test_strict_starts_an_empty_folder_as_that_of_a_pod_is
- **Attempt to break:** None yet.
