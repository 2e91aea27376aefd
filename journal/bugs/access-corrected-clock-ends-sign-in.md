# access-corrected-clock-ends-sign-in

- **Found by:** an independent tester of the fixes to writes, sign-in and the operator's commands
- **How it showed:** A machine signed in with a clock that was two hours slow. Once that was put right, commands said
  that the sign-in had ended.
- **Cause:** The fix of access-fast-client-clock-ends-sign-in moved the saved end in both directions.
- **Fix:** It is only moved later ([design](../clocks-and-tokens.md#a-machines-clock)).
- **Test:** tests/signin/test_clocks.py::test_a_sign_in_lasts_when_a_slow_clock_is_put_right
- **Cost:** As in 0.3.0, a machine whose clock stays slow shows an ended token for that much longer.
- **Attempt to break it:** An independent tester ran the reproduction, which passes, and read the change.
  Nothing was found.
