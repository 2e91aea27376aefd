# check-fails-for-bundled-packages

- **Found by:** an independent tester.
- **How it showed:** The check exited 1 for a clean tree in which a package ships a `node_modules` of test data, or a global tool bundles an unpublished dependency.
- **Cause:** The fix of `check-passes-unrecorded-node-modules` took a package for public unless something right beside its `node_modules` said otherwise.
- **Fix:** Without a record, no package inside another or in a global folder counts as public.
- **Cost:** An unlisted one is judged by name, and named as skipped.
- **Test:** tests/intake/test_check_as_install.py::test_a_package_that_may_be_no_download_passes_and_does_not_go_upstream
- **Attempt to break:** An independent tester checked bundles from npm, pnpm and Yarn 1, and npm itself with its 143. All passed but a tarball with packages that nothing declares.
