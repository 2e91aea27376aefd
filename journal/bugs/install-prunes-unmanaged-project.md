# install-prunes-unmanaged-project

- **Found by:** an independent tester of `keel install`
- **How it showed:** Packages were uninstalled in spite of `managed = false`.
- **Cause:** Any setting that is false was taken for harmless.
- **Fix:** That one sends the install to uv.
- **Test:** `tests/install/test_unusual_projects.py::test_an_environment_that_uv_does_not_manage_is_left_alone`. Seen to fail on afeeb60.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test with and without it, and found nothing.
