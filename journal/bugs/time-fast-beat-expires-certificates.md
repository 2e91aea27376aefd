# time-fast-beat-expires-certificates

- **Found by:** an independent tester of the fixes to clients and mirrors
- **How it showed:** With TLS, a machine that saw one beat from a replica whose clock was three years fast refused every
  install, also after that clock was put right.
- **Cause:** Since the fix of client-wrong-clock-fails-tls, certificates expired by the date of the saved beat, so no
  later beat could be fetched.
- **Fix:** A certificate has expired only if the signed time and the wall clock both say so. See [the
  design](../slow-and-partial-reach.md).
- **Test:** tests/client/test_odd_machines.py::test_a_beat_from_a_fast_clock_expires_no_certificate
- **Cost:** A machine with a slow wall clock takes an expired certificate for that long, as under 0.3.0.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
