# time-fast-replica-ends-the-grace
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With one replica down and one an hour fast, a fresh machine was refused under a beat 18 s old.
- **Cause:** A signer replaced a good bound with any answer.
- **Fix:** It passes over an answer of which only some stamps are beyond its bound. See [what a client's clocks may say](../what-a-clock-may-say.md).
- **Test:** tests/client/test_time_bound.py::test_a_later_time_replaces_the_bound_unless_one_fast_clock_explains_it (it uses the new interface, so it was not seen to fail without the fix)
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
