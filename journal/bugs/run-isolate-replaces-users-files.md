# run-isolate-replaces-users-files

- **Found by:** an independent tester
- **How it showed:** After an isolated command, a log in `~/.cache` had only that command's line, and a Git branch only its commit.
- **Cause:** The command's files are merged over the user's, which it could not see.
- **Fix:** None yet. It is [open](../open/run-isolate-replaces-users-files.md).
- **Test:** tests/known_bugs/test_remainders_run.py::test_an_isolated_command_that_appends_to_a_hidden_file_leaves_its_lines, which is expected to fail
