# run-gate-misses-hidden-processes

- **Found by:** an independent tester
- **How it showed:** Without `CAP_SYS_PTRACE`, a script that dropped to another user ran a revoked package.
- **Cause:** The kernel hid that process, and the gate let it go on.
- **Fix:** The kernel shows a process to its own user, so one thread of the gate takes that user's ids for the call. Denying every hidden process would have broken `su postgres`, apt and gpg. A Python, Node, JVM or installer that stays hidden is denied every file.
- **Cost:** Without that capability, a Python server whose workers drop their privileges in place is refused. The time was not measured.
- **Test:** tests/installers/test_failing_closed.py::test_another_users_process_is_judged_without_the_right_to_trace_it, and tests/gate/test_loop.py
- **Attempt to break:** An independent tester found `run-worker-that-drops-root-is-denied`.
