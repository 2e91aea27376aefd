# install-failed-build-removes-the-working-package

- **Found by:** an independent tester.
- **How it showed:** When an upgraded sdist did not build, the environment was left without that package, and with its other upgrades.
- **Cause:** keel committed before the installer tried the build.
- **Fix:** If the installer fails and has changed nothing, keel [takes the commit back](../taking-a-commit-back.md).
- **Test:** tests/install/test_failures.py::test_a_build_that_fails_leaves_the_environment_as_it_was
- **Cost:** The replaced files take room until the installer has ended.
