# run-isolate-loses-environment
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** after `keel run --isolate -- poetry install` exited 0 on a machine's first use, the environment was gone, and so were
  Playwright's browsers.
- **Cause:** a file system in memory was laid over `~/.cache`, sparing only folders that existed.
- **Fix:** the spared folders are made first. See [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_bystanders.py::test_what_an_isolated_command_keeps_among_the_users_caches_stays
- **Cost:** a dozen empty folders in `~/.cache`.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
