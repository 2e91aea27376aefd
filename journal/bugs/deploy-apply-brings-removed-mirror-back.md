# deploy-apply-brings-removed-mirror-back

- **Found by:** an independent tester
- **How it showed:** A mirror that `keel admin` had added and removed was listed again by the next `--apply`.
- **Cause:** Only the last applied file's names counted as removed.
- **Fix:** So does a node whose token has ended since that file.
- **Test:** tests/cluster/test_apply.py::test_a_mirror_that_the_admin_added_and_removed_stays_removed
