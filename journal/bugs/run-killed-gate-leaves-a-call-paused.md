# run-killed-gate-leaves-a-call-paused

- **How it showed:** `test_a_shell_goes_on_when_its_gate_is_killed` hung in one full run. With 48 copies at once, bash stayed paused in an `access` that the killed gate had received.
- **Cause:** The keeper holds the listener, so the kernel goes on waiting for an answer, and gives that call to no later gate.
- **Fix:** The gate notes each call's number in memory that its keeper shares. Before it takes over, the keeper answers EINTR to the 100,000 numbers before that one and the 1,000 after it. Letting them go on would leave them unjudged.
- **A first try** noted the number after receiving the call, and 6 of 96 copies still hung. The likely cause is a kill during the very first call, before any number was noted. The kernel now writes that call into the shared memory itself, and 96 of 96 passed.
- **Limit:** The test meets the race only on a busy machine.
