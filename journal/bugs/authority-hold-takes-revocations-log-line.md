# authority-hold-takes-revocations-log-line

- **Found by:** an independent tester of the core
- **How it showed:** With a hold of their project during a large revocation, about half of the files had no revocation
  in `keel log`.
- **Cause:** The hold's sweep met the tombstones and marked the files, so the revocation had nothing left to change.
- **Fix:** The revocation logs and counts the files that another write has marked by its tombstones. A release no longer
  lists a file that it found revoked.
- **Test:** tests/stops/test_interrupted_log.py::test_the_log_names_a_file_whose_tombstone_another_write_has_met
- **Cost:** None known.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
