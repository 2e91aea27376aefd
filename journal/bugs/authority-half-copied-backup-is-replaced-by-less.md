# authority-half-copied-backup-is-replaced-by-less

- **Found by:** a developer, by reading
- **How it showed:** A backup whose link named a generation that a broken-off copy had not brought was replaced, exit 0, by that of a cluster that lacked one of its revocations.
- **Cause:** A link that led nowhere counted as no catalog, so nothing was compared, and the earlier generation was deleted.
- **Fix:** `keel backup` refuses such a folder while it holds a generation, and says to copy it again.
- **Cost:** None.
- **Test:** tests/cluster/test_restores.py::test_a_half_copied_backup_is_not_replaced_by_less
- **Attempt to break:** None yet.
