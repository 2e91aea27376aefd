# install-pnpm-passes-outdated-member

- **Found by:** an independent tester.
- **How it showed:** A member had left the range that another asks for, or its name. pnpm 11 and 12 refused the lockfile, and keel exited 0.
- **Cause:** No range was compared with what a link leads to.
- **Fix:** Any such doubt goes to pnpm, which has the last word. See [the comparison](../as-the-installers-do.md).
- **Cost:** One pass over the importers when a plan is made.
- **Test:** tests/install/test_installers_checks.py::test_a_lockfile_that_a_member_has_outgrown_is_refused
- **Attempt to break:** None yet by anyone else.
