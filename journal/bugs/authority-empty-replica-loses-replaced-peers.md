# authority-empty-replica-loses-replaced-peers

- **Found by:** an independent tester of the operator's tools
- **How it showed:** An emptied replica with its first `node.toml` never caught up once both peers had been replaced.
- **Cause:** It learned of replacements only from replicas that it already knew.
- **Fix:** While it hears no peer, it asks a mirror for a proof of the addresses and tokens. See [the design](../replicas-that-differ.md).
- **Test:** `tests/cluster/test_membership.py::test_an_emptied_replica_finds_peers_that_have_all_been_replaced`
- **Cost:** One request a second to a mirror, from a replica that hears no peer.
- **Attempt to break it:** An independent tester made three replacements, paused one of two mirrors, and started the replica with its first node.toml on an empty disk and on an old one. It caught up in under 10 s, and then refused a withdrawn token.
