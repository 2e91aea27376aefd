# authority-restore-never-merges-joined-mirror

- **Found by:** an independent tester
- **How it showed:** A joined mirror that returned after a restore was never merged, and `keel status` had no warning.
- **Cause:** The leader took offers only from listed mirrors, and lists one only once it serves.
- **Fix:** It takes them from every admitted one. It warns of an unlisted node that waits, since `keel status` does not ask that node.
- **Cost:** None known; not measured.
- **Test:** tests/cluster/test_unmerged_nodes.py::test_a_joined_mirror_that_is_not_listed_is_merged
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
