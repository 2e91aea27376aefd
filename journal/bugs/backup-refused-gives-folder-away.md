# backup-refused-gives-folder-away

- **Found by:** an independent tester of the fixes
- **How it showed:** As root, a backup into a wrong folder was refused, and then gave that folder's files to the replica's user.
- **Cause:** The first fix of the owners walked the whole folder, whatever had happened.
- **Fix:** Only a backup of this cluster is given away, and of any folder only keel's own names and what the command has made.
- **Test:** tests/cluster/test_backups.py::test_what_root_writes_belongs_to_the_replicas_user
