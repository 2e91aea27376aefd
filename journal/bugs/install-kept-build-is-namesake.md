# install-kept-build-is-namesake

- **Found by:** a review of the journal, where [what-scripts-leave](../what-scripts-leave.md) says that a revoked namesake which looks like a build would stay.
- **It does not repeat.** [A later design](../only-what-is-known.md#builds) keeps a build only in the very folder that keel saw filled. To try that, keel laid a package, pnpm 10 and 12 alone
  put a namesake with one more file in its place and then went back to the first lockfile, with links and with copies. The added file was gone after `keel install --ignore-scripts`, also in 0.6.0.
- **Test:** tests/install/test_pnpm_builds.py::test_a_namesake_that_pnpm_alone_has_laid_over_keels_folder_is_no_build
