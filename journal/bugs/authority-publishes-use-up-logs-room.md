# authority-publishes-use-up-logs-room

- **Found by:** an independent tester
- **How it showed:** After 2,500 published files, a full disk's room lasted for 333 revocations.
- **Cause:** The fix of `authority-beats-use-up-reserve` made free pages only at a start.
- **Fix:** They are topped up after any save that leaves fewer than half.
- **Cost:** While the log grows, up to its 64 MB, its new pages are written twice; not measured.
- **Test:** `tests/consensus/test_driver.py::test_large_entries_do_not_use_up_the_logs_free_pages`
- **Attempt to break:** None yet.
