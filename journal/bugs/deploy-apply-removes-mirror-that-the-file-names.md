# deploy-apply-removes-mirror-that-the-file-names

- **Found by:** an independent tester
- **How it showed:** A removal failed in an outage, and the mirror was put back into the file. The next `--apply` removed it, and exited 0.
- **Cause:** The kept change was finished in silence, and then taken for one by `keel admin`.
- **Fix:** It says what it finishes, and adds the mirror again with a new token.
- **Test:** tests/cluster/test_apply.py::test_a_mirror_whose_removal_was_interrupted_can_be_put_back
