# mirror-slow-link-carries-file-for-each

- **Found by:** an independent tester of the fixes to clients and mirrors
- **How it showed:** Eight mirrors behind 1.6 Mbit/s wanted one wheel of 6 MB, and after 130 s none had it. 0.3.0 took
  31 s.
- **Cause:** The fix of mirror-slow-owner-starves-every-mirror had each mirror try every source over the same link, and
  each mirror that was asked began a download of its own.
- **Fix:** A trickle leads to one short trial of a replica, and then back. It now takes 33 s, and 1.1 times the file's
  size. See [the design](../slow-and-partial-reach.md).
- **Test:** tests/mirror/test_slow_misses.py::test_a_slow_owner_is_left_only_for_a_faster_replica
- **Cost:** A slow mirror of one's own region is left after 6 s, not 2, and is kept if the replica that was tried is
  under four times as fast and slow too.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
