# install-second-run-overwrites-built

- **Found by:** an independent tester of `keel install`
- **How it showed:** A second run put a wheel's file over that of a package which the installer had built.
- **Cause:** The wheel's stamp was taken before the build overwrote the shared file, and nothing noticed that a built package lost one.
- **Fix:** Such a wheel is stamped again after the build. When it is laid again, the built package goes too, and is built again. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_python_builds.py::test_a_wheel_does_not_overwrite_what_was_built`
- **Cost:** That build, also after a restart, when `--ignore-scripts` is refused. Each RECORD is read once more after an installer has run, which was not measured.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
