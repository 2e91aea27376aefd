# install-ignore-scripts-undoes-git-build

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** `keel install --ignore-scripts` exits 0 and undoes what a git package's `prepare` has built, which pnpm keeps.
- **Cause:** Only install scripts counted as a sign of a build.
- **Fix:** A git package's `prepare` and like scripts count too ([design](../what-scripts-leave.md#what-a-second-look-found)).
- **Test:** `tests/install/test_pnpm_builds.py::test_what_a_git_package_has_prepared_stays`
- **Cost:** With such a package in place, an install without scripts goes to pnpm whole.
- **Attempt to break it:** An independent tester tried a scoped package under an alias, at a tag and built by `prepack`, with both pnpms. The build stayed.
