# access-empty-replica-takes-withdrawn-token

- **Found by:** an independent tester
- **How it showed:** A replica on an empty disk, with no leader, gave the withdrawn token `client` its status, its metrics and a tunnel.
- **Cause:** Without a catalog it went by the tokens in its `node.toml`.
- **Fix:** A replica that is behind already asks peers and mirrors about replicas' tokens. That answer now covers every token that configurations have. One that reaches no other node cannot learn of a withdrawal, and has only its own status to give.
- **Cost:** None known; not measured.
- **Test:** `tests/cluster/test_token_words.py::test_an_empty_replica_learns_that_a_token_of_its_configuration_is_withdrawn`
- **Attempt to break:** An independent tester tried it, and it held.
