# install-pnpm-misses-member-without-importer

- **Found by:** an independent tester.
- **How it showed:** A member that needs nothing and has no entry in the lockfile was not hoisted, and its scripts did not run.
- **Cause:** The members were taken from the lockfile's importers.
- **Fix:** They are taken from the workspace. See [the comparison](../as-the-installers-do.md).
- **Cost:** None on a repeated install, whose plan is kept.
- **Test:** tests/install/test_random_projects.py::test_a_workspace_of_pnpms
- **Attempt to break:** None yet by anyone else.
