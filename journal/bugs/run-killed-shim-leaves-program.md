# run-killed-shim-leaves-program

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** After `kill -9` of `poetry run`, its program went on.
- **Cause:** The signal ended only the launcher.
- **Fix:** The launcher's idle child kills the command when the launcher has gone.
- **Test:** tests/installers/test_as_without_keel.py::test_a_command_ends_when_its_launcher_is_killed
- **Cost:** None known.
- **Attempt to break it:** An independent tester ran the bug's reproduction again, and killed the launcher and its whole group while an installer was being vetted. The second gave run-killed-group-leaves-installer-stopped.
