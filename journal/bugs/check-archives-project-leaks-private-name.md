# check-archives-project-leaks-private-name

- **Found by:** an independent tester.
- **How it showed:** The check of an archive asked the public upstream for private packages if the index was only in `app/pyproject.toml` beside `opt/venv`, or in a home below a top folder.
- **Cause:** The fix of `check-archive-leaks-private-names` read only the settings around each list or environment, and the homes at the archive's root.
- **Fix:** Every file of settings in the archive counts, outside of installed packages.
- **Cost:** One more walk of an unpacked archive that has Python packages. Not measured.
- **Test:** tests/intake/test_check_as_install.py::test_the_settings_in_an_archive_hold_for_its_packages
- **Attempt to break:** An independent tester tried the eight archives again. No private name went upstream, and the one without another index exited 0.
