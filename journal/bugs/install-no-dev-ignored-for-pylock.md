# install-no-dev-ignored-for-pylock

- **Found by:** an independent tester.
- **How it showed:** `--no-dev` installed the default group `dev` of a `pylock.toml`.
- **Cause:** The option was not read there.
- **Fix:** That group is left out. If pip has to run, which cannot do so, the install is refused.
- **Cost:** None.
- **Test:** tests/install/test_as_the_installer.py::test_no_dev_leaves_out_that_default_group_of_a_pylock
- **Attempt to break:** An independent tester only read it.
