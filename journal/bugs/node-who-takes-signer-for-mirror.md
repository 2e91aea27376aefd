# node-who-takes-signer-for-mirror

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After `remove-signer`, `keel who` listed the signer as lacking, for good.
- **Cause:** Every withdrawn node's token but a replica's or an intake's was taken for a mirror's.
- **Fix:** A withdrawal in a version that sets a list of other nodes, and none of mirrors, is not a mirror's. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/incident/test_who.py::test_a_removed_signer_is_not_lacking`
- **Cost:** None known. A signer's withdrawal that `resend` repeats after a restore comes without a list, and still counts, on the safe side.
- **Attempt to break it:** An independent tester removed a signer and then a mirror. `keel who` named the mirror as removed, and not the signer.
