# time-fast-bound-expires-certificates

- **Found by:** CI, where `test_a_beat_from_a_fast_clock_expires_no_certificate` failed now and then under load
- **How it showed:** With TLS, a machine that had been told the time by a replica whose clock was three years fast went on exiting 4 after that clock was put right: "root 1 has expired; its certificate expired".
- **Cause:** Since the fix of `client-slow-clock-takes-expired-certificate`, the signed time alone judges certificates. The search for a beat gave up on such a mirror before it asked the time, so only the brief check at a command's start could lower the bound. If the saved beat had the fast date too, not even that could: a time before the head's date is discarded.
- **Fix:** A mirror whose certificate seems to have expired is asked for the replicas' time, with only the token's id, and the request is tried once more. While the replicas' newest answer is before the head's date, it judges certificates, and nothing else.
- **Cost:** A mirror whose certificate has really expired gets up to one question for the time with each try.
- **Test:** `tests/client/test_odd_machines.py::test_what_a_fast_clock_left_in_a_home_expires_no_certificate`
- **Attempt to break:** An independent tester only read the change, and saw no flaw. An independent tester read the change and saw its tests pass, one with a replica's clock three years fast, and tried no other input.
