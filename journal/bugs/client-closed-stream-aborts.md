# client-closed-stream-aborts

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** 14 of 18 commands crashed or failed with a standard stream closed.
- **Cause:** The event loop took the free descriptor, and libuv aborted as it closed that.
- **Fix:** `main` first opens `/dev/null` in its place.
- **Test:** tests/client/test_odd_machines.py::test_a_command_works_with_a_standard_stream_closed
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
