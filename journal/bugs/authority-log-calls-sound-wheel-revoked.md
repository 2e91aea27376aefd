# authority-log-calls-sound-wheel-revoked

- **Found by:** an independent tester of the operator's tools
- **How it showed:** Revoking the digest of a wheel's METADATA logged and posted that the wheel was revoked, and not the digest.
- **Cause:** Taking the stopped attachment off the wheel's entry counted as the write's change of a file, which hides the digest's own line.
- **Fix:** That change is no longer on the write's account (`marking.sweep`).
- **Test:** `tests/authority/test_long_writes.py::test_the_log_names_a_digest_and_not_the_file_that_it_describes`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
