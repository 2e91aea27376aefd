# store-trial-restore-erases-original

- **Found by:** an independent tester of the object stores
- **How it showed:** A backup was restored at other addresses, with the original's buckets, while the original was paused. A revocation
  that was tried out in the copy erased both copies of a file that the original allowed.
- **Cause:** The restore refused shared buckets only if the original answered, and so took silence for absence.
- **Fix:** Unless the copy has a majority of the original's addresses, it refuses every store that the backup names, that has files of
  this cluster, or that does not answer. `--take-over-stores` is the operator's word that the original is gone.
- **Not chosen:** Letting the copy run without erasing would leave revoked bytes in the stores after every real restore at new
  addresses. A lease in the bucket fails as the old check did: a paused cluster does not renew it.
- **Limit:** A copy with the original's addresses, in a network of its own that reaches the same stores, looks like a real restore. So a later fix has every restored cluster wait for `keel admin take-over` before it erases there.
- **Test:** tests/origin/test_trial_restore.py::test_a_copy_takes_the_stores_of_a_silent_cluster_only_when_told
