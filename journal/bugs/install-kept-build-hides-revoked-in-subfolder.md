# install-kept-build-hides-revoked-in-subfolder

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** `keel install --ignore-scripts` exited 0 and kept a revoked package in a built package's `vendor/node_modules`.
- **Cause:** The install went to `keel run`, which follows only the paths by which Node finds packages.
- **Fix:** `keel install` judges the packages that it has found there, before it hands over ([design](../what-scripts-leave.md#what-a-third-look-found)).
- **Test:** `tests/install/test_pnpm_builds.py::test_a_package_that_a_script_has_added_is_judged`
- **Cost:** Such an install stages the whole tree before it hands over. Not measured.
- **Attempt to break it:** Held. An independent tester put a revoked package two `node_modules` deep in `vendor`, and in a hidden folder inside the built package. `--ignore-scripts` was refused, and an install with scripts removed it. The builds of install-kept-build-is-larger-archive stayed. Its test fails with the source change reverted, and passed three times on busy cores.
