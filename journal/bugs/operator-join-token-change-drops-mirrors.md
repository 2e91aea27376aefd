# operator-join-token-change-drops-mirrors

- **Found by:** an independent tester
- **How it showed:** Replacing the join file and withdrawing the old token 2 s later dropped every joined mirror for up to 36 s.
- **Cause:** A mirror read the file only for its next regular call.
- **Fix:** It looks at the file five times a second, and calls the leader once that has changed. A grace period at the leader was rejected, since a stolen token would get it too.
- **Cost:** Five small reads a second. A mirror that a withdrawal overtakes is dropped until its call arrives.
- **Test:** `tests/cluster/test_joining_changes.py::test_a_replaced_file_is_shown_without_waiting_for_the_next_call`
- **Attempt to break:** An independent tester emptied, truncated, garbled and removed the join file, and wrote it line by line, before withdrawing the old token. No mirror was dropped.
