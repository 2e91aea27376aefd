# stop-git-package-bundles-revoked
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** npm and pnpm exited 0 with a revoked package that a git dependency had committed and bundled.
- **Cause:** git passes no proxy, and the lockfile does not show what a commit holds.
- **Fix:** the tree is judged when the installer has ended. The dependency is taken out with the package inside it, and the command exits 3. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_what_a_git_dependency_bundles_is_judged_and_taken_out
- **Cost:** the install scripts that the installer allows have run by then.
- **Attempt to break it:** an independent tester tried global installs, forks and libraries inside node_modules. It found
  run-global-git-package-bundles-revoked, run-git-fork-is-refused and run-take-out-deletes-sources, all fixed.
