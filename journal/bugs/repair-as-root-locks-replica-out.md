# repair-as-root-locks-replica-out

- **Found by:** an independent tester of the manual
- **How it showed:** After `keel repair` as root, the replica could not start, and its user could not read a backup that root had made.
- **Cause:** New files belonged to whoever ran the command.
- **Fix:** As root, `keel backup`, `restore` and `repair` give what they wrote to the owner of the folder, of the replica's data, or of its `node.toml`. Dropping privileges was not chosen, since that user may not make a folder in `/backups`.
- **Test:** tests/cluster/test_backups.py::test_what_root_writes_belongs_to_the_replicas_user
