# install-yarn-1-rewrites-later-lockfile

- **Found by:** an independent tester.
- **How it showed:** Yarn 1 overwrote Yarn 4's lockfile, and ran an unlocked version's script under `--ignore-scripts`.
- **Cause:** Nothing asked which Yarn would get the options.
- **Fix:** The version that Yarn or Bun gives in the project must be able to read the lockfile. Otherwise the install is refused.
- **Cost:** One `yarn --version` for each install.
- **Test:** tests/install/test_other_lockfiles.py::test_a_yarn_that_cannot_read_the_lockfile_is_not_started
- **Attempt to break:** An independent tester tried it, and it held.
