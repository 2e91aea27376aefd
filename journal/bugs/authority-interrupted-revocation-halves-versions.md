# authority-interrupted-revocation-halves-versions

- **Found by:** an independent tester of the core
- **How it showed:** After a large revocation lost its leader and its command, about 40% of its versions had one wheel
  revoked and the other installing.
- **Cause:** Tombstones were saved in the order of their keys, across versions.
- **Fix:** A target's tombstones are saved together. Such a version is still open to new files until the command is run
  again.
- **Test:** tests/stops/test_interrupted_log.py::test_an_interrupted_revocation_leaves_no_version_half_revoked
- **Cost:** A part touches more buckets when versions have several files. Not timed.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
