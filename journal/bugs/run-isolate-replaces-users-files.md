# run-isolate-replaces-users-files

- **Found by:** an independent tester, as a regression from the fix of [run-isolate-loses-writes](run-isolate-loses-writes.md)
- **How it showed:** An isolated command made a git repository below `~/.cache`, where the user had one. Afterwards the user's branch named the command's commit. Files behind a link in `~/.cache` were replaced too.
- **Cause:** The two sides were merged file by file, through links, and the new file won.
- **Fix:** The user's side wins. A top-level folder is moved up only if none of its files conflicts, and never through a link. Otherwise all of it stays in `keel-isolated-*`, and keel says so.
- **Test:** tests/installers/test_as_without_keel.py::test_isolation_loses_nothing_that_is_written_into_a_hidden_cache
- **Cost:** A tool whose cache conflicts leaves a whole copy of it after each isolated command, until the user deletes that.
