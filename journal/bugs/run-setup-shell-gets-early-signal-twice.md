# run-setup-shell-gets-early-signal-twice

- **How it showed:** `test_a_signal_reaches_the_shell_once[in a fork-True]` failed in one of three full runs: a signal to the group reached the shell twice.
- **Cause, by reading:** The shell went on before `stand_in_for` had forked its witness. A signal in between waited at the stand-in, the new witness lacked it, and so it was passed on.
- **Fix:** The shell waits on a pipe that the stand-in closes once it has its witness. A byte on the gate's socket did not do: the gate's keeper reads that socket too, and took it.
