# time-earlier-correction-hides-suspension

- **Found by:** an independent tester of the fixes
- **How it showed:** A woken VM's agent served a file over `max-age` after its revocation, if its clock had been put back before the pause.
- **Cause:** The wall clock's gain was taken over the bound's whole life, so a step back was a credit against a later pause.
- **Fix:** A bound takes note of each step back that it sees, and that is saved. Signers do the same. See [what a clock may say](../what-a-clock-may-say.md).
- **Test:** tests/client/test_time_bound.py::test_a_wall_clock_that_was_put_back_hides_no_later_suspension
- **Cost:** A clock that is put back and then forward again counts as suspended, and the time is asked for anew.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
