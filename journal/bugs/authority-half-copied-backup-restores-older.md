# authority-half-copied-backup-restores-older

- **Found by:** an independent tester
- **How it showed:** A repeated copy of a backup that broke off restored the earlier catalog, exit 0, and a revoked file installed.
- **Cause:** The fix of `authority-backup-without-link-is-void` took the only generation also where the link named another.
- **Fix:** It does so only where there is no link, and the generation has the version that the backup's note gives.
- **Cost:** None.
- **Test:** tests/cluster/test_restores.py::test_a_backup_whose_link_was_skipped_is_restored_and_never_replaced_by_less
- **Attempt to break:** An independent tester restored half-copied backups of 0.4.0 and 666948e4, with a dangling link and with none, and each was refused. Whole copies without the link restored with their revocation.
