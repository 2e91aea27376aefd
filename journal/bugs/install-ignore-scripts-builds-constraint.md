# install-ignore-scripts-builds-constraint

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** With `PIP_CONSTRAINT` naming a file that has `app @ file://...`, `--ignore-scripts` ran that tree's build backend, and exited 0.
- **Cause:** The search for what pip could build read the constraints that requirements name, but not those of pip's settings.
- **Fix:** It reads those too ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_existing_environments.py::test_nothing_is_built_without_scripts_when_the_installer_does_it_all`
- **Cost:** With `--ignore-scripts`, constraints at a URL in pip's settings are refused.
- **Attempt to break it:** An independent tester named the constraints in pip.conf, as the second of two files, and by way of `-c`. Nothing was built.
  But `PIP_CONSTRAINT=/dev/null`, which works in 0.3.0, was now refused under `--ignore-scripts`.
