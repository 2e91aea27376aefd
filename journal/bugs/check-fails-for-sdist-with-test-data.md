# check-fails-for-sdist-with-test-data

- **Found by:** an independent tester.
- **How it showed:** The check exited 1 for an allowed sdist with made-up packages as test data.
- **Cause:** Since the fix of `check-passes-release-bundle-with-pkg-info`, they counted as installed, and so had to be listed.
- **Fix:** What lies in a package counts only if it is stopped.
- **Cost:** An unlisted one that is revoked only by its digest is not found there.
- **Test:** tests/intake/test_check_as_install.py::test_made_up_packages_in_an_sdist_are_no_fault
- **Attempt to break:** An independent tester checked an sdist whose tests hold a made-up package and a list with another index. It exited 0.
