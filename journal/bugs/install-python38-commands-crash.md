# install-python38-commands-crash

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** On Python 3.8 every command ended in AttributeError.
- **Cause:** pip's present launcher calls `removesuffix`.
- **Fix:** That line, which matters only on Windows, is left out for 3.8 ([design](../sequences-of-installs.md#imitation)).
- **Test:** `tests/install/test_unusual_projects.py::test_commands_for_python_38_use_nothing_newer`. It only reads the launcher, since the suite has no Python 3.8. The first case was run again on a real one.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
