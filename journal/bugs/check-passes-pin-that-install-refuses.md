# check-passes-pin-that-install-refuses

- **Found by:** an independent tester.
- **How it showed:** A pin whose only build or only wheel was revoked got an all-clear.
- **Cause:** Requirements were judged by their text, against what the catalog happened to list.
- **Fix:** A public pin's project is listed, and the pin counts as its files or those of its local builds. See [the design](../what-the-check-clears.md).
- **Cost:** The check asks upstream about unlisted public requirements, and is incomplete if that fails.
- **Test:** tests/intake/test_check_as_install.py::test_it_never_clears_a_pin_that_the_install_refuses
- **Attempt to break:** An independent tester found `check-clears-pins-that-install-refuses`, `check-sends-private-pins-upstream`.
