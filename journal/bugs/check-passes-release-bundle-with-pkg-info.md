# check-passes-release-bundle-with-pkg-info

- **Found by:** an independent tester.
- **How it showed:** An archive with a `PKG-INFO` and a revoked package in `vendor` or a deeper `.venv` got an all-clear.
- **Cause:** Any NAME-NUMBER.tar.gz with a `PKG-INFO` counted as an sdist, whose contents are only data.
- **Fix:** Its name must be that of the stated project, and an sdist with installed packages or other projects' wheels is searched. See [the design](../what-the-check-clears.md).
- **Cost:** More sdists are unpacked, and test data with a stopped release's name counts. Not measured.
- **Test:** tests/intake/test_check_as_install.py::test_packages_in_an_archive_that_looks_like_an_sdist_are_found
- **Attempt to break:** An independent tester found `check-fails-for-sdist-with-test-data`.
