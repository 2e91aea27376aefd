# access-cut-off-replica-stops-sign-ins

- **Found by:** an independent tester of the operator's tools
- **How it showed:** While the first replica was cut off from its peers, every `keel login` and `keel logout` failed after 15 s.
- **Cause:** That replica took the request, could not save it, and answered 502, which is final.
- **Fix:** It answers 503 before it uses a code, and the command goes on to the next ([design](../what-an-older-copy-may-decide.md#saved-sign-ins)).
- **Test:** tests/signin/test_ending.py::test_a_replica_that_is_cut_off_stops_no_sign_in_and_no_logout
- **Cost:** None known.
- **Attempt to break it:** An independent tester signed in just after killing the leader, and logged out just after
  pausing it. Both worked.
