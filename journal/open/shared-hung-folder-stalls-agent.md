# shared-hung-folder-stalls-agent

- **Found by:** an independent tester, by reading
- **How it shows:** When the file system of `KEEL_SHARED_CACHE` hangs, an agent answers nobody for up to 8 s. One that is merely slow stops it for each call.
- **Why it is open:** No fix has been built. Calls to the folder run in a thread, but the event loop waits for each, also from the synchronous `Downloads.add`. They have to be awaited, with a bound on the bytes that wait to be written. A shorter wait would give the folder up on any busy machine.
- **Test:** `tests/known_bugs/test_core.py`
