# access-replaced-replica-gets-write-tokens

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After `replace-replica --url`, an issued file sent its token to the old address with each write.
- **Cause:** A writer asked every configured address who leads, with the whole token.
- **Fix:** It asks with the reading form, and a majority must confirm the address. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_a_replaced_replica_that_claims_to_lead_gets_no_whole_token`
- **Cost:** one more request to each replica for each command; not measured. A writer must reach a majority, and not only the leader
- **Attempt to break it:** An independent tester revoked with an issued token and a sign-in while each unmoved replica was paused, after no, one and (with a dead replica) two moves, and listened at an old address through restarts and a backup. That found [access-upgrade-refuses-revocation-after-move](access-upgrade-refuses-revocation-after-move.md) and [access-stopped-intake-shows-old-address-its-token](access-stopped-intake-shows-old-address-its-token.md).
