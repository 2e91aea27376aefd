# access-cut-off-replica-shows-old-address-its-token

- **Found by:** an independent tester of the core
- **How it showed:** Of five replicas, one was paused while another was replaced. On waking it showed the old address its whole token.
- **Cause:** It asked for moves only as it started, and otherwise called the addresses in its own catalog.
- **Fix:** Before it shows a peer the token, the rest of a majority must confirm the address ([design](../where-a-whole-token-goes.md#a-replica-that-was-away-once-more)).
  Of three replicas none can be away as a replacement starts. What is left there is `access-one-of-three-misses-move-shows-its-token`, which is open.
- **Test:** tests/cluster/test_write_tokens.py::test_a_replica_that_was_cut_off_during_a_move_shows_the_old_address_no_whole_token
- **Cost:** With four or more replicas, a call to a peer waits for one more request, at most about once a second for each peer. The design has failover times. Such a replica opens no new link,
  and copies no file from a peer, while it reaches no majority. A peer may [pass its questions on](authority-followers-cut-from-each-other-stop-writes.md).
