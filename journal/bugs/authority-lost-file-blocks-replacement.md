# authority-lost-file-blocks-replacement
- **Found by:** an independent tester of backup, restore and upgrade
- **How it showed:** After a restore that lost one later file, `keel admin replace-replica` of a dead machine was refused for good.
- **Cause:** A replica that lacked any blob did not count as having its data, even if the restore had lost that blob.
- **Fix:** The restore notes what it lacked, and replicas that lack only that count. See [what a restore cannot bring back](../what-a-restore-cannot-bring-back.md).
- **Test:** tests/cluster/test_backups.py::test_a_file_that_a_restore_lost_does_not_bar_replacing_a_dead_replica, which also shows the refusal without the note
- **Cost:** A new file, `unrestored`, and a field in a replica's status. A silent replica that has kept the only copy of such a file can now be replaced.
- **Attempt to break it:** An independent tester tried to replace the restored replica itself, running and dead. Both are still refused, since only it has the note. Revoking the lost file ended that, and the refusal now says so. It stays open as `authority-restored-replica-cannot-be-replaced`: the note would have to reach the other replicas, by the catalog or a new message, which was not built. Its test fails without the fix, and passed three times on busy cores.
- **Second attempt:** Another tester followed the refusal's advice with three replicas. `keel status` named the file, and after it was imported again the restored replica was replaced.
