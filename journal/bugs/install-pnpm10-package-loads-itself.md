# install-pnpm10-package-loads-itself

- **Found by:** an independent tester.
- **How it showed:** A package that depends on another version of itself got its own exports.
- **Cause:** That name is taken in its slot, so the link was dropped. pnpm 10 and 11 put it inside the package.
- **Fix:** So does keel. See [the comparison](../as-the-installers-do.md).
- **Cost:** Every slot that 0.5.0 has laid is laid again once.
- **Test:** tests/install/test_installers_checks.py::test_a_package_loads_the_other_version_of_itself
- **Attempt to break:** None yet by anyone else.
