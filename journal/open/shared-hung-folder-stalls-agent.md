# shared-hung-folder-stalls-agent

- **Found by:** an independent tester, by reading
- **How it shows:** When the file system of `KEEL_SHARED_CACHE` hangs, an agent answers nobody for up to 8 s if it makes room on a full disk, or has over 32 MiB of one request's small files waiting to be written.
- **What is fixed:** The event loop used to wait for every call. A download now awaits opening, reading, locking and writing, and the synchronous `Downloads.add` only queues its write. `tests/client/test_slow_shared_folder.py` shows that. The cost in time was not measured.
  Erasing now goes on in a thread, for which only the client's close waits, so it adds no turn of the loop between a decision and its use.
- **Why it is open:** `Cache.spool` makes room and reserves it in one turn, so that no other download takes it. Dropping the writes beyond 32 MiB would have each job download those files again; `Batch` would have to await room instead.
- **Test:** `tests/known_bugs/test_core.py`, for making room
