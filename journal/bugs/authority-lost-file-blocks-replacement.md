# authority-lost-file-blocks-replacement
- **Found by:** an independent tester of backup, restore and upgrade
- **How it showed:** After a restore that lost one later file, `keel admin replace-replica` of a dead machine was refused for good.
- **Cause:** A replica that lacked any blob did not count as having its data, even if the restore had lost that blob.
- **Fix:** The restore notes what it lacked, and replicas that lack only that count. See [what a restore cannot bring back](../what-a-restore-cannot-bring-back.md).
- **Test:** tests/cluster/test_backups.py::test_a_file_that_a_restore_lost_does_not_bar_replacing_a_dead_replica, which also shows the refusal without the note
- **Cost:** A new file, `unrestored`, and a field in a replica's status. A silent replica that has kept the only copy of such a file can now be replaced.
