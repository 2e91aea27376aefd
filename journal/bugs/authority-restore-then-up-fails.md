# authority-restore-then-up-fails

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After a restore from before a new key, `keel up` stopped all nodes, and `resend` found no authority.
- **Cause:** A start that timed out was always undone.
- **Fix:** If the folder has changes, the nodes keep running, and it names `resend`. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_up_leaves_a_restored_replica_running_for_resend`
- **Cost:** such a start leaves processes for `keel down`
- **Attempt to break it:** An independent tester only read the change, and found nothing.
