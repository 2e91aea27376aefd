# authority-replaced-leader-cannot-merge-mirror

- **Found by:** an independent tester
- **How it showed:** While a replaced replica led, a returned mirror's revocation was not merged.
- **Cause:** The mirror's old catalog did not have the new replica's token.
- **Fix:** The leader copies the catalog with the token that the mirror showed in its offer, at that mirror's listed address.
- **Cost:** None known; not measured.
- **Test:** tests/cluster/test_unmerged_nodes.py::test_a_mirror_that_does_not_know_the_leaders_token_is_merged
- **Attempt to break:** An independent tester only read it.
