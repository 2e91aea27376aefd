# authority-refused-mirror-forgets-holds

- **Found by:** an independent tester
- **How it showed:** A mirror that the leader would not merge dropped the only record of a hold, in silence.
- **Cause:** After a refusal it compared only revocations.
- **Fix:** It keeps its catalog while the new one lacks a person's hold, a withdrawal or a publish, and names those. It is still not merged: a key that was replaced may have been stolen.
- **Cost:** Such a mirror serves nothing until the operator repeats those writes or empties it.
- **Test:** tests/cluster/test_unmerged_nodes.py::test_a_mirror_that_cannot_be_merged_keeps_its_catalog_until_all_is_repeated
- **Attempt to break:** An independent tester found `authority-refused-mirror-forgets-renewed-hold`.
