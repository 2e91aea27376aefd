# install-ignore-scripts-builds-wheels-dependency

- **Found by:** an independent tester of `keel install`
- **How it showed:** `--ignore-scripts` ran the build backend of a dependency that a wheel names by its git address.
- **Cause:** `--only-binary` holds only for what pip looks up, and keel had not read the wheels that pip chose.
- **Fix:** keel's hook inside pip refuses to start a step of a build. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_python_builds.py::test_without_scripts_pip_builds_no_dependency_of_a_wheel`
- **Cost:** Such an install fails, after pip has fetched the source.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
