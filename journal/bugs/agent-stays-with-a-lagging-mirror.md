# agent-stays-with-a-lagging-mirror

- **Found by:** an independent tester
- **How it showed:** Idle agents listened for up to 50 s to a mirror that was slowly taking in 150,000 revocations, although another had them.
- **Cause:** They asked other mirrors only if their own was silent.
- **Fix:** If a pushed beat is over half a period old by the signed time, the agent asks four others for hints, and moves to one that is two beats ahead.
- **Test:** tests/client/test_listening.py::test_a_young_listener_leaves_a_mirror_that_falls_behind
- **Cost:** Up to 40 datagrams from each listener every 2.5 s while its mirror lags.
