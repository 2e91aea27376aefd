# run-uv-target-setting-is-refused
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** with `target` or `prefix` in uv's settings, every `uv pip install` was refused as unsafe. 0.3.0 did not have this.
- **Cause:** the pattern for uv's answer wanted a word that uv does not print, and no test reached it.
- **Fix:** the pattern matches, so that folder is judged too.
- **Test:** tests/installers/test_python_leftovers.py::test_uv_names_its_environment_whatever_its_settings_ask_for
- **Cost:** none known.
- **Attempt to break it:** An independent tester tried `no-build`, `only-binary`, `group`, `prefix`, `strict`, and a `target` with a space beside
  `all-extras`. Each installed while allowed, and was refused once revoked.
