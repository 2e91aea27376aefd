# authority-log-lacks-large-revocation

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After the leader died during a large revocation, 81 of 300 sampled digests had no line in `keel log`.
- **Cause:** Tombstones were saved some versions before their lines, and a second attempt found them revoked already.
- **Fix:** A digest without an entry gets its line in the version that has its tombstone.
- **Test:** `tests/stops/test_interrupted_log.py::test_the_log_names_each_digest_once`
- **Cost:** None known. Such a list needs no second pass now.
- **Attempt to break it:** An independent tester revoked lists of 6,000 digests with repeats while leaders failed, among replicas of 0.3.0 too. Each of 16 sampled digests had one entry in `keel log`.
