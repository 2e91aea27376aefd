# run-signal-interrupts-paused-call

- **Found by:** the gate's soak, and an independent review
- **How it showed:** 32 of 20,000 `mkdir`s failed with EINTR under a 100 Hz timer.
- **Cause:** The kernel's wait for the gate can be interrupted, and a handler without `SA_RESTART` then fails the call.
- **Fix:** The gate adds a library to each program, which makes the call again ([design](../restarting-paused-calls.md)). [Still open](../open/run-signal-interrupts-paused-call.md) where no library can.
- **Test:** tests/gate/test_restarting.py

## Again in 0.6.0

- **Found by:** an independent tester.
- **How it showed:** Under a fast timer, Python got UTC for local time, or a missing user, with no error.
- **Cause:** The gate's pause of glibc's own opens could be interrupted, and no wrapper sees those.
- **Fix:** On x86-64 a stand-in for the handler [restarts the open](../restarting-paused-calls.md#glibcs-own-opens). [The rest is open](../open/run-signal-interrupts-paused-call.md).
- **Test:** tests/gate/test_restarting.py::test_nor_an_open_that_glibc_makes_for_itself
- **Cost:** One more call in each such handler.
