# install-rollback-keeps-old-dates

- **Found by:** a trial as a new user would make it, on real projects
- **How it showed:** After going back from a revoked release, `make` kept its code.
- **Cause:** Files had the time at which they came into the store.
- **Fix:** Every staged file gets the time of the install, and bytecode is written to match ([design](../sequences-of-installs.md#times-and-modes)).
- **Test:** `tests/install/test_unusual_projects.py::test_files_have_the_time_of_their_install`
- **Cost:** One more call for each file, and bytecode is written instead of linked. See the design.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
