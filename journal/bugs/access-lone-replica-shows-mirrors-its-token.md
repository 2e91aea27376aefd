# access-lone-replica-shows-mirrors-its-token

- **Found by:** an independent tester of the fixes to the operator's tools
- **How it showed:** A replica that started while its peers were down showed a mirror its whole token.
- **Cause:** The new request for a proof of replaced replicas used the replica's own caller. 0.3.0 did not have it.
- **Fix:** It shows the auditing form. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_a_replica_without_peers_shows_a_mirror_no_whole_token`
- **Cost:** none known
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
