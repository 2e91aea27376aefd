# check-passes-link-into-dev-shm

- **Found by:** an independent tester.
- **How it showed:** An environment below `/dev/shm` was skipped as the kernel's files.
- **Cause:** All of `/dev` was skipped.
- **Fix:** Only `/proc` and `/sys` are. Devices were never opened anyway.
- **Cost:** None.
- **Test:** tests/intake/test_check_as_install.py::test_an_environment_in_memory_is_searched
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
