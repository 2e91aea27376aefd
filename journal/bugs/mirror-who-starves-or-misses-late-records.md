# mirror-who-starves-or-misses-late-records

- **Found by:** the check of the promises, on a busy machine, and then a reading
- **How it showed:** `keel who` exited 6 after 30 s, each of five times. By reading, it could also say `complete` without the latest downloads.
- **Cause:** The search ran at nice 19. And it waited a fixed half second for the mirror's processes to write their records, which a stalled disk outlasts.
- **Fix:** It runs at the mirror's priority, still one search at a time. It waits until every process has written what was noted before the question, and after 5 s names that as a gap.
- **Cost:** A search can take a core's fair share from serving.
- **Test:** `tests/incident/test_who.py::test_downloads_that_wait_for_a_stalled_disk_are_never_left_out_in_silence`, which failed before
- **Attempt to break:** None yet.
