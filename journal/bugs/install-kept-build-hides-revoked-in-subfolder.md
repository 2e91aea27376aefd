# install-kept-build-hides-revoked-in-subfolder

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** `keel install --ignore-scripts` exited 0 and kept a revoked package in a built package's `vendor/node_modules`.
- **Cause:** The install went to `keel run`, which follows only the paths by which Node finds packages.
- **Fix:** `keel install` judges the packages that it has found there, before it hands over ([design](../what-scripts-leave.md#what-a-third-look-found)).
- **Test:** `tests/install/test_pnpm_builds.py::test_a_package_that_a_script_has_added_is_judged`
- **Cost:** Such an install stages the whole tree before it hands over. Not measured.
