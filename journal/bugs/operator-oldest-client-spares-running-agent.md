# operator-oldest-client-spares-running-agent

- **Found by:** an independent tester
- **How it showed:** After `keel admin oldest-client`, an older agent that was running went on installing.
- **Cause:** Its release was judged only when its stream of beats began.
- **Fix:** It is judged before each beat is pushed.
- **Cost:** One read of a setting for each beat and release.
- **Test:** tests/cluster/test_oldest_client.py::test_an_older_client_that_is_running_gets_no_more_beats
- **Attempt to break:** An independent tester tried it, and it held.
