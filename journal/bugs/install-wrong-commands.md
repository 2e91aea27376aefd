# install-wrong-commands

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A contested command went to the wrong package, `directories.bin` was not linked, and a quoted shebang was split.
- **Cause:** The imitation covered none of the three.
- **Fix:** Each sends the install to the installer ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_existing_modules.py::test_unusual_commands_are_the_installers_own`
- **Cost:** Such a project installs at its installer's speed.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
