# install-kept-build-holds-revoked

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** `keel install --ignore-scripts` exits 0 and keeps a revoked package that an install script has put inside a built package.
- **Cause:** A kept build was judged only by its archive, not by the packages in its folder.
- **Fix:** If the slot has a package that its archive does not, the install goes to pnpm under `keel run`, which judges the tree ([design](../what-scripts-leave.md#what-a-second-look-found)).
- **Test:** `tests/install/test_pnpm_builds.py::test_a_package_that_a_script_has_added_is_judged`
- **Cost:** A kept build's folder is listed once more, not measured. Such an install keeps edits to other packages, as pnpm does.
- **Attempt to break it:** An independent tester tried scoped packages, subfolders, links and hidden folders, with both pnpms. That found [a package in a subfolder](install-kept-build-hides-revoked-in-subfolder.md). The last two [are not judged](../what-scripts-leave.md#what-a-third-look-found).
