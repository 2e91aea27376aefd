# run-git-fork-is-refused
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** after a revocation, a git fork with the same name and version was installed, refused and deleted, by npm, pnpm, Yarn 1 and Bun.
  So was a `file:` folder with Bun. 0.3.0 did not have this.
- **Cause:** what an installer had left was judged by each package.json.
- **Fix:** where the installer's notes or bun.lock give a git commit for that place, the package's own word does not count. What it bundles still
  does. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_a_fork_that_keeps_the_stopped_version_installs
- **Cost:** bun.lock is read once more. A fork in a member's own node_modules is not recognised, and Yarn 4 is refused when it packs a fork, by an
  older check.
- **Attempt to break it:** An independent tester added a git fork of a revoked release with npm, pnpm 10 and Yarn 1, then another package, then the
  release itself. Only the last was refused, and the fork's folder stayed.
