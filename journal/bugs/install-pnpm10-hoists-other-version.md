# install-pnpm10-hoists-other-version

- **Found by:** an independent tester.
- **How it showed:** An undeclared import got another version than in pnpm's tree.
- **Cause:** pnpm 10 also hoists again from every package that has optional dependencies.
- **Fix:** If any package that pnpm looks at could take a name from another, pnpm is told that none is installed, and hoists from the whole tree.
- **Cost:** pnpm 10 fills more trees again when scripts run. The time was not measured.
- **Test:** tests/install/test_as_the_installer.py::test_pnpm_hoists_no_other_version_as_it_runs_the_scripts
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
