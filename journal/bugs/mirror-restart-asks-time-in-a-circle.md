# mirror-restart-asks-time-in-a-circle

- **Found by:** a test that failed in 2 of about 30 runs, `test_bytes_and_the_time_go_as_far_as_beats`
- **How it showed:** In a chain of mirrors that had just been restarted, the last one answered a request for the time with 502.
- **Cause:** A restarted mirror got its own last beat back from the neighbour that follows it, and took that neighbour for its source. Until the next beat, the two passed each request for the time to and fro. That used up their 64 open calls, so a later request failed at once.
- **Fix:** A mirror passes others' requests on only once it has a beat that is newer than its marker's. It still asks for itself.
- **Cost:** After a restart, a cut-off mirror relays no time until its next beat.
- **Test:** tests/mirror/test_time_relays.py
- **Attempt to break:** An independent tester tried it, and it held.
