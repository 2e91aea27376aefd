# install-pnpm-lacks-unbuilt-command

- **Found by:** an independent tester.
- **How it showed:** A member's command was not found after its build.
- **Cause:** keel wrote a shim only if the file existed, as pnpm 10 does.
- **Fix:** From pnpm 11 on it writes one anyway, also for a registry's package. See [the comparison](../as-the-installers-do.md).
- **Cost:** A package's files are listed if one of its commands is missing.
- **Test:** tests/install/test_random_projects.py::test_a_workspace_of_pnpms
- **Attempt to break:** None yet by anyone else.
