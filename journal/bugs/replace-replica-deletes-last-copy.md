# replace-replica-deletes-last-copy

- **Found by:** a review of the specifications
- **How it showed:** A replica that was away during a restore could be replaced, although it had the only copy of a lost file.
- **Cause:** The others count as whole without such files, or a dead machine could never be replaced. keel deletes no disk, but nothing told the operator to keep it.
- **Fix:** The command says to keep the old disk, and how to get the files from it. Refusing was not chosen, since it brings back [an earlier bug](authority-lost-file-blocks-replacement.md).
- **Test:** tests/cluster/test_backups.py::test_a_replaced_replicas_disk_gives_back_what_a_restore_lost
- **Status:** Only narrowed. [Still open](../open/replace-replica-deletes-last-copy.md): the replacement goes ahead unasked, and the file returns only if a person keeps that disk.
