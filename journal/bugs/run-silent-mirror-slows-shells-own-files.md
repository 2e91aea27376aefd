# run-silent-mirror-slows-shells-own-files

- **Found by:** an independent tester
- **How it showed:** With the mirror paused, a shell took 17 to 25 s to write and read a small file 40 times.
- **Cause:** `judge_written` waits for a proof of each new content for as long as the last beat is fresh.
- **Fix:** None yet. It is [open](../open/run-silent-mirror-slows-shells-own-files.md).
- **Test:** tests/known_bugs/test_remainders_outages.py::test_a_shell_reads_its_own_files_at_once_when_the_mirror_falls_silent, which is expected to fail
