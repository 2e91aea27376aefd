# access-removed-mirror-gets-replica-token

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A replica asked a removed mirror's address for a lost file, with its own token.
- **Cause:** It kept the mirrors that it started with.
- **Fix:** It takes the catalog's list each time, and shows the auditing form. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_a_replica_asks_the_present_mirrors_for_a_lost_file`
- **Cost:** none known
- **Attempt to break it:** An independent tester read the change and the other calls that carry a replica's token, and put a recording relay before a mirror while replicas restarted. That found [access-lone-replica-shows-mirrors-its-token](access-lone-replica-shows-mirrors-its-token.md).
