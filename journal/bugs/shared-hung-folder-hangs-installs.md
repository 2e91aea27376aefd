# shared-hung-folder-hangs-installs

- **Found by:** an independent tester.
- **How it showed:** While the file system of `KEEL_SHARED_CACHE` hung, `keel fetch --timeout 5` neither ended nor said anything.
- **Cause:** The folder's system calls ran on the event loop, with no deadline.
- **Fix:** Each use of the folder has a thread, which alone touches its descriptors. A caller waits a sixth of its timeout, and at most 8 s. The process then does without the folder until that call has returned.
- **Cost:** A change of threads for each call, not measured. The event loop stands still once for each hang.
- **Test:** tests/client/test_shared_cache.py::test_a_file_system_that_hangs_costs_only_time
- **Attempt to break:** An independent tester found `shared-hung-folder-keeps-revoked`.
