# store-restored-copy-erases-the-original

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A revocation in a trial restore erased the real cluster's only copies of a file.
- **Cause:** The copy has the same cluster id, and so the same objects in the same buckets.
- **Fix:** A restore at other addresses with the same buckets is refused while the original answers. No more
  is possible, since the copy has all its secrets ([design](../never-lose-by-recovering.md)).
- **Test:** tests/origin/test_trial_restore.py::test_a_copy_may_not_share_the_stores_of_a_running_cluster
- **Cost:** A new file `origin.json` in a backup. One made by 0.3 has none until it is updated.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
