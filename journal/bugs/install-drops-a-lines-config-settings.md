# install-drops-a-lines-config-settings

- **Found by:** an independent tester.
- **How it showed:** A requirement with `--config-settings` or `-C` was built without that setting, with exit 0.
- **Cause:** The reader kept only the hashes of a line's own options.
- **Fix:** It gives the options for one build too, and any that it does not know. Each sends the install to pip.
- **Test:** tests/install/test_build_hooks.py::test_a_lines_own_settings_reach_its_build
- **Cost:** Those lists take pip's time.
