# install-kept-build-is-other-archive

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** `keel install --ignore-scripts` kept a revoked namesake's files as a build, after a plain pnpm 12
  had left them under the locked hash.
- **Cause:** The fix of install-ignore-scripts-undoes-rebuild took any change for a build, on the word of pnpm's record.
- **Fix:** A package whose own files are rewritten is refused
  ([design](../what-scripts-leave.md#what-a-second-look-found)).
- **Test:** tests/install/test_pnpm_builds.py::test_what_may_be_another_archives_file_neither_stays_nor_is_lost. It was not run
  without the fix.
- **Cost:** After a build that rewrites its package's files, `--ignore-scripts` exits 1 and says how to go on.
- **Attempt to break it:** An independent tester tried a copied tree, whose build stayed, and [a namesake that only adds a file](install-kept-build-is-larger-archive.md), which stayed too.
