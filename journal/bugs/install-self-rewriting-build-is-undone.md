# install-self-rewriting-build-is-undone

- **Found by:** an independent tester.
- **How it showed:** `--ignore-scripts` deleted a build that had touched its package.json.
- **Cause:** A folder was known only by that file's stamp.
- **Fix:** It is also known if all its archive's other files have their stamps. The build then stays, and the install is refused if package.json has other content.
- **Cost:** Every file of a package with scripts is stamped. The time was not measured.
- **Test:** tests/install/test_pnpm_builds.py::test_a_build_that_touches_its_package_json_is_not_lost
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
