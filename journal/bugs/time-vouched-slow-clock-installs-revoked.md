# time-vouched-slow-clock-installs-revoked
- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A fresh machine behind a cut-off mirror installed a file 34 s after its revocation, with `max-age` 15.
- **Cause:** The kernel's word that its clock is synchronised was taken for the time.
- **Fix:** The kernel is no longer asked. See [what a client's clocks may say](../what-a-clock-may-say.md).
- **Test:** tests/faults/test_client_clocks.py::test_a_slow_clock_is_not_believed_on_the_kernels_word
- **Cost:** Every fresh machine sends a nonce. Without signers it refuses as soon as the authority is down.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
