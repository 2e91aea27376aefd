# client-upgrade-forgets-newest-beat
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After an upgrade, a home that had seen a revocation installed the file from a cluster that had gone back.
- **Cause:** A beat was dropped with a saved root to which no chain led.
- **Fix:** The beat is kept if this cluster's keys signed it or its root. See [beats that contradict each other](../contradicting-beats.md).
- **Test:** tests/client/test_history.py::test_a_beat_under_a_root_that_was_saved_without_its_chain_is_kept
- **Cost:** None known.
- **Attempt to break it:** An independent tester upgraded homes of 0.3.0, one of them after three key rotations and a restore, and they went on installing. An agent of 0.3.0 that is still running answers 500 once the new `keel fetch` has saved format 4, until the next `keel run` replaces it.
