# install-parents-lockfile-fails-python

- **Found by:** an independent tester of the clients
- **How it showed:** Below an unrelated `package-lock.json`, `npm ci` ran and failed.
- **Cause:** Any lockfile above counted.
- **Fix:** It counts only if the folder is a member of that workspace ([design](../sequences-of-installs.md#imitation)).
- **Test:** `tests/install/test_unusual_projects.py::test_the_lockfile_of_a_project_above_does_not_count`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
