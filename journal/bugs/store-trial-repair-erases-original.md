# store-trial-repair-erases-original

- **Found by:** an independent tester
- **How it showed:** `keel repair --backup` gave a copy the running original's stores, and a revocation erased files there.
- **Cause:** Only `keel restore` checked whose they were.
- **Fix:** It is refused while the original answers, and [otherwise erases nothing](store-trial-restore-same-addresses-erases-original.md).
- **Cost:** None known; not measured.
- **Test:** tests/origin/test_trial_restore.py::test_nor_may_a_repair_with_a_backup, and the test after it
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
