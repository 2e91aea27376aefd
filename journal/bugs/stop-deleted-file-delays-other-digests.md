# stop-deleted-file-delays-other-digests

- **Found by:** an independent tester of the fixes to writes, sign-in and the operator's commands
- **How it showed:** Upstream had deleted one of 200 advised files whose hashes another project shared. After 95 s, 59
  of the copies were still offered. Without the deletion none was after 12 s.
- **Cause:** Since the fix of stop-outage-keeps-false-digest such a file is asked for again for good, which made every
  turn of 20 files a failure. The pause between turns doubled up to an hour, and a file that was stopped later inherited
  it.
- **Fix:** A turn that has saved something is followed by the next at once. Files without any digest come first, and a
  newly stopped file starts the pauses afresh ([design](../stopping-bytes-by-a-late-digest.md#after-an-outage)).
- **Test:** tests/intake/test_stated_digests.py::test_a_deleted_file_delays_the_check_of_no_other. The order and the
  fresh start have no test of their own.
- **Cost:** A few more requests for a deleted file whenever another of its project is stopped.
- **Attempt to break it:** An independent tester ran the reproduction, which passes, and read the change.
  Nothing was found.
