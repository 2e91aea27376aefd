# access-restore-shows-mirrors-replica-token

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `keel restore` and `keel repair` sent every mirror the replica's own token.
- **Cause:** No weaker form had the scope `node`.
- **Fix:** The auditing form keeps it, and they show only that. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_a_mirror_gives_back_a_catalog_and_files_without_seeing_a_whole_token`
- **Cost:** nodes of 0.3.0 must be upgraded before a restore or a repair, and until then give a replica no lost file
- **Attempt to break it:** An independent tester read the change and the other calls that carry a replica's token, and put a recording relay before a mirror while replicas restarted. That found [access-lone-replica-shows-mirrors-its-token](access-lone-replica-shows-mirrors-its-token.md).
