# run-judges-wrong-lockfile
- **Found by:** an independent tester of the clients.
- **How it showed:** installs exited 0 with a revoked package in the tree: from a member of a workspace with braces in its pattern, with pnpm's
  `lockfileDir`, and beside an old shrinkwrap under npm 12.
- **Cause:** keel worked out which lockfile the installer would read, and judged nothing else.
- **Fix:** the trees of all members are judged when the installer has ended, following their links. Patterns may have braces, `@(a|b)`, `?` and `[`.
  See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_a_tree_is_judged_whichever_lockfile_the_installer_reads
- **Cost:** each install reads its tree once more; see the design.
- **Attempt to break it:** an independent tester tried workspaces with six installers, `--modules-folder` and `--prefix`. It found
  run-npm-prefix-keeps-revoked, now fixed.
