# authority-planned-move-silences-webhooks

- **Found by:** an independent tester
- **How it showed:** A cluster that was restored beside its running original, and then took its place, posted nothing, and `keel status --strict` exited 0.
- **Cause:** The fix of `authority-trial-restore-uses-original-mirrors` takes such a copy for a trial, and said so only in its log.
- **Fix:** `keel status` warns of each webhook that it leaves alone, and says how to take it over.
- **Cost:** A trial with webhooks always has that warning.
- **Test:** tests/cluster/test_separate_restores.py::test_one_beside_the_running_original_leaves_its_webhooks_alone
- **Attempt to break:** None yet.
