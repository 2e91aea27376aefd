# install-ignore-scripts-undoes-rebuild

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** A second `keel install --ignore-scripts` exited 0 and undid what `pnpm rebuild` had built. It did the same after an install with scripts.
- **Cause:** A package whose stamp had changed was laid again, though no script followed.
- **Fix:** A package that pnpm may have built from the locked archive stays, and is named as not verified ([design](../what-scripts-leave.md#builds-where-no-script-runs)).
- **Test:** `tests/install/test_pnpm_builds.py::test_a_build_stays_where_no_script_is_to_run` and `test_a_build_beside_a_patch_is_left_to_pnpm`
- **Cost:** Such a package is read once more, not measured. An edit to it stays too, as under pnpm, until an install with scripts. With patched or git packages, the install goes to pnpm whole.
- **Attempt to break it:** An independent tester tried pnpm's own trees, copied ones, git packages, scripts that install more, and namesakes. That found [a lost git build](install-ignore-scripts-undoes-git-build.md), [a revoked package in a kept build](install-kept-build-holds-revoked.md), and [a namesake that stays](../what-scripts-leave.md#what-a-second-look-found), which is not fixed.
