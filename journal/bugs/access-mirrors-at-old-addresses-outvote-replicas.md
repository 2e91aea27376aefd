# access-mirrors-at-old-addresses-outvote-replicas

- **Found by:** an independent tester of the operator's tools
- **How it showed:** With mirrors at two replaced replicas' addresses, an issued file mostly failed to revoke.
- **Cause:** A mirror's 404 was taken for a replica of 0.3.0 that knows of no move.
- **Fix:** Such an address votes only if its list of replicas names a key, as no mirror's does.
- **Test:** `tests/cluster/test_write_tokens.py::test_a_mirror_at_a_replicas_address_has_no_vote`. The tester's script failed before the fix; this test was not run without it.
- **Cost:** None known.
- **Attempt to break it:** An independent tester put signers there, and found
  access-signers-at-old-addresses-outvote-replicas.
