# access-old-replica-list-gets-write-token

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A mirror pointed an agent to an old signed list, and a publisher's token went to a replaced replica's address.
- **Cause:** The list has no date, and was used as it was.
- **Fix:** The list only says whom to ask first. A majority of those replicas must confirm the address. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_an_old_list_of_the_replicas_only_says_whom_to_ask_first`
- **Cost:** one more request to each replica for each command; not measured
- **Attempt to break it:** An independent tester revoked with an issued token and a sign-in while each unmoved replica was paused, after no, one and (with a dead replica) two moves, and listened at an old address through restarts and a backup. That found [access-upgrade-refuses-revocation-after-move](access-upgrade-refuses-revocation-after-move.md) and [access-stopped-intake-shows-old-address-its-token](access-stopped-intake-shows-old-address-its-token.md).
