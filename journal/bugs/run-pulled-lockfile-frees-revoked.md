# run-pulled-lockfile-frees-revoked

- **Found by:** an independent tester
- **How it showed:** After a pull whose `bun.lock` named a fork, the revoked copy in `node_modules` ran.
- **Cause:** The lockfile was believed as a note of what is installed.
- **Fix:** The package must have Bun's `.bun-tag` for a commit, or equal the source folder.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_lockfile_that_names_a_fork_frees_only_that_fork
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
