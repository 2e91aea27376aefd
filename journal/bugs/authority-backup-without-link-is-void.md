# authority-backup-without-link-is-void

- **Found by:** an independent tester
- **How it showed:** A backup that was copied without its symbolic link was refused as never finished. A backup of a cluster that lacked its revocations then replaced its catalog.
- **Cause:** Its catalog was found only through `catalog/current`.
- **Fix:** Without that link, its only generation is the catalog. With several, as repeated copies leave, both commands stop and say what to do. A node's own folder had the same fault, and has the same fix.
- **Cost:** None.
- **Test:** tests/cluster/test_restores.py::test_a_backup_whose_link_was_skipped_is_restored_and_never_replaced_by_less
- **Attempt to break:** An independent tester found that a half-copied backup now restores its older catalog with exit 0 (authority-half-copied-backup-restores-older), and that a mirror with two unlinked generations no longer starts (operator-mirror-without-link-never-starts).
