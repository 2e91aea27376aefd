# authority-no-inodes-blocks-restart

- **Found by:** an independent tester
- **How it showed:** While another program took every free inode, a replica that was stopped in order could not open its log again.
- **Cause:** SQLite deletes the journal and its index when the last connection closes.
- **Fix:** A read-only connection closes last, which leaves both. A first version made no checkpoint. The test of flipped bits showed that damage then passed for a torn write, so all pages now go to the main file first.
- **Cost:** None known; not measured.
- **Test:** `tests/faults/test_full_log.py::test_a_restart_needs_no_new_block_or_file`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
