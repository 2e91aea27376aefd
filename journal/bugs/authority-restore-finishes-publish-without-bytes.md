# authority-restore-finishes-publish-without-bytes

- **Found by:** an independent tester
- **How it showed:** After the restore of a backup made during a long publish, the leader published the rest without its bytes, and did not mark them as lost. Those npm projects' listings gave 503.
- **Cause:** The leader had finished marking before it took up the staged publish. It came with the fix of `authority-interrupted-write-leaves-part`.
- **Fix:** Marking goes on until no publish is staged.
- **Cost:** None known; not measured.
- **Test:** `tests/cluster/test_lost_bytes.py::test_the_rest_of_a_publish_that_the_backup_caught_halfway_is_marked`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
