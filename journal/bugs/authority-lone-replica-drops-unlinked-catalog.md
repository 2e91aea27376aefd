# authority-lone-replica-drops-unlinked-catalog

- **Found by:** a developer, by reading
- **How it showed:** A lone replica whose catalog was damaged and had lost its link set it aside and opened an empty one, and did not ask for `keel repair`.
- **Cause:** The fix of `authority-backup-without-link-is-void` took every such catalog for one whose first start a crash had cut short.
- **Fix:** It does so only if the folder lacks the label that a first start writes.
- **Cost:** None.
- **Test:** tests/cluster/test_restores.py::test_a_lone_replica_keeps_a_damaged_catalog_whose_link_was_skipped
- **Attempt to break:** None yet.
