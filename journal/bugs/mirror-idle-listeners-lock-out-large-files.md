# mirror-idle-listeners-lock-out-large-files

- **Found by:** an independent tester of the mirrors
- **How it showed:** Beside 616 idle listeners, a mirror with 1,024 descriptors answered 503 for every file over 1 MiB.
- **Cause:** Listeners and large downloads had one share, and listeners never leave.
- **Fix:** Listeners get three quarters of the connections, so an eighth is for downloads only. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/mirror/test_exhaustion.py::test_listeners_leave_room_for_large_files`
- **Cost:** A process takes at most 24,576 listeners instead of 28,672.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
