# install-pip-prefers-native-wheel

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** pip took the `linux_x86_64` wheel, and keel the `manylinux` one.
- **Cause:** keel had one order of tags, and pip's depends on its version.
- **Fix:** Where the two orders differ, pip gets the install ([design](../sequences-of-installs.md#imitation)).
- **Test:** `tests/install/test_unusual_projects.py::test_pip_chooses_between_a_native_wheel_and_a_portable_one`
- **Cost:** Such projects need pip.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
