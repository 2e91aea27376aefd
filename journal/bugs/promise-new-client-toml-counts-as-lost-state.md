# promise-new-client-toml-counts-as-lost-state
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** In an outage, a used machine with a new `client.toml` exited 4 where a fresh one installed.
- **Cause:** A saved root that was older than the configured one counted as foreign.
- **Fix:** It is this cluster's if the same offline keys signed it. See [beats that contradict each other](../contradicting-beats.md).
- **Test:** tests/client/test_history.py::test_a_later_configuration_knows_the_saved_root_for_its_own_clusters
- **Cost:** A few signature checks at one start.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
