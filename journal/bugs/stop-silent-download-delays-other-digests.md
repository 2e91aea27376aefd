# stop-silent-download-delays-other-digests

- **Found by:** an independent tester of intake
- **How it showed:** While one held project's tarballs hung, no other revoked tarball was hashed.
- **Cause:** Projects were taken in rounds, and a project's files one by one.
- **Fix:** Each project goes by itself, and downloads take turns ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_slow_items.py::test_silent_tarballs_delay_no_other_digest
- **Cost:** Up to 16 downloads at once in place of 4. One that has given way starts again.
- **Attempt to break it:** an independent tester only ran the bug's script again, which passed.
