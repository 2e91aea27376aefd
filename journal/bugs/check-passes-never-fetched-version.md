# check-passes-never-fetched-version

- **Found by:** an independent tester.
- **How it showed:** Revoked bytes that upstream had taken down got exit 0, in a pnpm lockfile and as an installed wheel.
- **Cause:** A default registry excused an unlisted hash, and an unlisted installed version was judged by name in silence.
- **Fix:** Both make the check incomplete. See [the design](../what-the-check-clears.md).
- **Cost:** An installed private package that no setting marks as such needs `--allow-unknown-files`.
- **Test:** tests/intake/test_check_as_install.py::test_an_installed_wheel_that_upstream_lacks_is_not_called_clean
- **Attempt to break:** An independent tester tried it, and it held.
