# run-refusal-is-overwritten-in-log

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** In a script's log, bash's "Killed" overwrote the refusal.
- **Cause:** The agent appended through a descriptor of its own, which does not move the script's offset.
- **Fix:** It borrows the script's descriptor ([design](../vetting-what-was-refused.md)). Where the kernel forbids that,
  it is as before: that is run-refusal-is-overwritten-in-container-log.
- **Test:** tests/installers/test_as_without_keel.py::test_a_refusal_stays_in_a_log_that_is_not_opened_for_appending.
  Whether it was seen to fail without the fix was not recorded.
- **Cost:** None known.
- **Attempt to break it:** an independent tester, as root, had a uv refused in a script whose log was not opened for appending. The log was whole.
