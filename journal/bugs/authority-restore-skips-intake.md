# authority-restore-skips-intake

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A revocation that only a running intake node had was lost.
- **Cause:** Intake was not asked, and did not serve its catalog.
- **Fix:** It is asked like a mirror, and named if it does not answer
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_restore_merges_intakes_catalog_or_says_that_it_did_not
- **Cost:** An intake node of 0.3 cannot answer, and is named.
- **Attempt to break it:** An independent tester restored with intake running and with it down. Down, it was
  named, kept its revocations, and followed again once they were repeated.
