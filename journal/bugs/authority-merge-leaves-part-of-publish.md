# authority-merge-leaves-part-of-publish

- **Found by:** an independent tester
- **How it showed:** After the late merge of a mirror that went down during a publish of 15,000 files, `keel fetch` of that version exited 0 with 4,000.
- **Cause:** The merge brought the staged rest along, but a leader looked for such publishes only when its term began.
- **Fix:** It also looks after each merge, and finishes them. Files whose bytes nobody has are marked as lost.
- **Cost:** None known; not measured.
- **Test:** `tests/cluster/test_lost_bytes.py::test_the_rest_of_a_publish_that_the_backup_caught_halfway_is_marked[merged]`
- **Attempt to break:** None yet.
