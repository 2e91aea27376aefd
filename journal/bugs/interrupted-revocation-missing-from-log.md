# interrupted-revocation-missing-from-log

- **Found by:** a new assertion, while the order of a large revocation's tombstones was changed
- **How it showed:** After a leader was lost during a revocation of 5,000 versions or more, `keel log` lacked some files of versions with several. They were revoked all the same.
- **Cause:** The next leader closes a version at one of its tombstones, which revokes the other files, and that step had no line in the log.
- **Fix:** It is logged as the rest of an interrupted write.
- **Test:** tests/stops/test_interrupted_log.py::test_an_interrupted_revocation_leaves_no_version_half_revoked
- **Cost:** None known.
- **Attempt to break it:** None.
