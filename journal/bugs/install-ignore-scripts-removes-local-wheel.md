# install-ignore-scripts-removes-local-wheel

- **Found by:** an independent tester of `keel install`
- **How it showed:** `--ignore-scripts` uninstalled a wheel that the lockfile names by its path. After a first fix it was refused.
- **Cause:** keel could not tell which archive the package had come from.
- **Fix:** It stays if its files are those of the wheel, which is judged. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_python_builds.py::test_without_scripts_a_local_wheel_stays_if_it_is_the_installed_one`
- **Cost:** The wheel is read on each such run. One with C headers is still refused.
- **Attempt to break it:** An independent tester revoked what the wheel needs, and found install-ignore-scripts-keeps-local-packages-dependency.
