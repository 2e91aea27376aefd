# access-fast-client-clock-ends-sign-in

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With a clock an hour ahead, `keel login` exited 0 and `keel publish` said that the sign-in had ended.
- **Cause:** The token's end was compared with this machine's clock.
- **Fix:** The end is saved by this machine's clock. See [Clocks and short-lived tokens](../clocks-and-tokens.md).
- **Test:** `tests/signin/test_clocks.py::test_a_machine_whose_clock_is_ahead_uses_its_sign_in`
- **Cost:** A machine stops using its token up to 2 s early.
- **Attempt to break it:** An independent tester corrected a slow clock after the sign-in, and found
  access-corrected-clock-ends-sign-in.
