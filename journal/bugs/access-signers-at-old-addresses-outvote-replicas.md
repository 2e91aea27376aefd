# access-signers-at-old-addresses-outvote-replicas

- **Found by:** an independent tester of the fixes to writes, sign-in and the operator's commands
- **How it showed:** With time signers at two replaced replicas' addresses, an issued file found no leader in `keel
  status`, and one revocation of three failed.
- **Cause:** A node that had neither list of replicas passed for a replica from before 0.3.0. The fix for mirrors had
  gone by their list.
- **Fix:** Such a node has a vote only if it has `/v1/leader`, as a replica of every release does.
- **Test:** tests/cluster/test_write_tokens.py::test_a_signer_at_a_replicas_address_has_no_vote
- **Cost:** One more request to a replica from before 0.3.0.
- **Attempt to break it:** An independent tester ran the reproduction, which passes, and read the change.
  Nothing was found.
