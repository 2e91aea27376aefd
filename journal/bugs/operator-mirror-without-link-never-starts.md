# operator-mirror-without-link-never-starts

- **Found by:** an independent tester
- **How it showed:** A mirror whose folder had been copied twice without links exited at every start.
- **Cause:** The fix of `authority-backup-without-link-is-void` refused several generations, also where others have the catalog.
- **Fix:** Such a node copies the catalog again.
- **Cost:** None.
- **Test:** tests/cluster/test_restores.py::test_a_replicas_folder_whose_link_was_skipped_keeps_its_catalog
- **Attempt to break:** An independent tester saw its test pass, and tried no other input.
