# run-signal-interrupts-paused-call

- **Found by:** the gate's soak, and an independent review
- **How it showed:** 32 of 20,000 `mkdir`s failed with EINTR under a 100 Hz timer.
- **Cause:** The kernel's wait for the gate can be interrupted, and a handler without `SA_RESTART` then fails the call.
- **Fix:** The gate adds a library to each program, which makes the call again ([design](../restarting-paused-calls.md)). [Still open](../open/run-signal-interrupts-paused-call.md) where no library can.
- **Test:** tests/gate/test_restarting.py
