# image-ctr-ignores-printed-settings

- **Found by:** an independent tester
- **How it showed:** With the printed settings, plain `ctr` pulled a revoked image from upstream and ran it.
- **Cause:** Those settings are the CRI plug-in's alone. The tests passed two options that no message named.
- **Fix:** `keel setup` writes wrappers named `runc` and `ctr`, for the front of the `PATH`. The tests now run `ctr` with no option of keel's.
- **Cost:** not measured
- **Test:** tests/containers/test_runtimes.py::test_a_revoked_image_is_neither_pulled_from_upstream_nor_started
- **Attempt to break:** An independent tester tried it, and it held.
