# run-parallel-uvs-pass-the-checkpoint
- **Found by:** an independent review of 0.3.0 against its promises, after `test_many_uvs_past_the_shim_are_each_vetted` failed on a busy machine.
- **How it showed:** while other programs took and dropped file locks, 1 of 40 uvs that a script started by their path installed a revoked wheel.
- **Cause:** the agent let go of everyone who waited at the leased file, but vetted only those in one reading of `/proc/locks`. That file
  comes a page at a time, by position, so it skips entries when earlier locks go between two pages. A missing lease was read as "nobody waits".
- **Fix:** a reading counts only if it has the lease's own entry, which the kernel prints whole with its waiters. The file is read
  again after vetting, until nobody new waits. One gap has no fix with leases: a process that the kernel suspends inside `open`,
  between finding the file and meeting its lease, for as long as the agent takes to replace the file and read the list.
- **Test:** tests/installers/test_checkpoint.py::test_each_reader_is_vetted_while_other_locks_come_and_go. Without the fix it failed in 5 of 6 runs of 5 s.
- **Cost:** one more reading of `/proc/locks` for each pause; not measured.
- **Attempt to break it:** an independent tester read the change, and took the fix out again: the shortened test failed in 3 of 3 runs. It found
  nothing.
