# access-issued-token-loses-moved-leader

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** While a moved replica led, an issued file could not revoke.
- **Cause:** A writer asked only the addresses in its file.
- **Fix:** It also asks those that the replicas name. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_an_outdated_file_still_writes_while_another_replica_is_down` (not seen to fail without the fix: it does so only when the moved replica is elected)
- **Cost:** one more request to each replica for each command; not measured
- **Attempt to break it:** An independent tester revoked with an issued token and a sign-in while each unmoved replica was paused, after no, one and (with a dead replica) two moves, and listened at an old address through restarts and a backup. That found [access-upgrade-refuses-revocation-after-move](access-upgrade-refuses-revocation-after-move.md) and [access-stopped-intake-shows-old-address-its-token](access-stopped-intake-shows-old-address-its-token.md).
