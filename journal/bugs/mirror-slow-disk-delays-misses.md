# mirror-slow-disk-delays-misses

- **Found by:** an independent tester
- **How it showed:** With empty caches and syncs of 2 s, installs took 18 to 29 s.
- **Cause:** A miss was written before it was passed on, in the one thread that also erases revoked bytes and syncs that.
- **Fix:** Readers wait 0.1 s for the disk at most ([design](../work-that-waiting-causes.md#slow-disks)).
- **Test:** tests/mirror/test_slow_misses.py::test_misses_are_passed_on_while_the_store_cannot_write_and_are_kept_afterwards
- **Cost:** Up to 64 MB in each process while its disk is slow.
