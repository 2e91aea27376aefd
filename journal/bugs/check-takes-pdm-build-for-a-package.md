# check-takes-pdm-build-for-a-package

- **Found by:** an independent tester.
- **How it showed:** `keel check .` exited 1 in a project that pdm-backend had built.
- **Cause:** That leaves the project's own `.dist-info` in `.pdm-build`, which passed for an installed package of unknown origin.
- **Fix:** There, one with the name of the `pyproject.toml` above it and with no `RECORD` is no package. Its files still count by their digests.
- **Test:** `test_what_pdms_backend_leaves_of_a_build_is_no_package` in tests/ecosystems/test_search.py.
