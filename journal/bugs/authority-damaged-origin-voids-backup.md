# authority-damaged-origin-voids-backup

- **Found by:** an independent tester
- **How it showed:** With stores, one flipped bit in a backup's `origin.json` made every restore exit 1.
- **Cause:** One of the two readers of that note let the error through.
- **Fix:** A damaged note counts as a missing one, so the restore needs `--take-over-stores`.
- **Cost:** None.
- **Test:** tests/origin/test_trial_restore.py::test_a_copy_takes_the_stores_of_a_silent_cluster_only_when_told
- **Attempt to break:** None yet.
