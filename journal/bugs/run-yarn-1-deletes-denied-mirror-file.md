# run-yarn-1-deletes-denied-mirror-file

- **Found by:** the project's tests, once a stop left Yarn's cache cold
- **How it showed:** Yarn 1 deleted a held package's tarball from the project's offline mirror.
- **Cause:** With a cold cache it reads the mirror. If the gate denies that and the download fails too, it removes the file.
- **Fix:** The gate ends Yarn at that denial.
- **Cost:** Not measured.
- **Test:** tests/installers/test_any_command.py::test_a_hold_leaves_a_projects_own_cache_as_it_was
- **Attempt to break:** An independent tester tried it, and it held.
