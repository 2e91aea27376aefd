# run-setup-shell-gets-early-signal-twice

- **How it shows:** `test_a_signal_reaches_the_shell_once[in a fork-True]` failed in one of three full runs: a signal to the group reached the shell twice. `gate/_shell.c` is as at fe2154ce.
- **Likely cause, by reading only:** The shell goes on before `stand_in_for` has forked its witness. A signal in between waits at the stand-in, the new witness lacks it, and so it is passed on.
- **A fix:** Fork the witness before the shell goes on. It is not built.
