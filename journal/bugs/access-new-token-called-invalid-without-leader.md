# access-new-token-called-invalid-without-leader
- **Found by:** a full run of the tests on a very busy machine.
- **How it showed:** `test_a_replica_that_does_not_know_a_new_token_yet_fails_no_write` failed once with "a valid token is needed", for a
  token whose grant had been saved.
- **Cause:** a writer believes a majority's 401. But a saved grant is only in a majority's logs. With the leader's disk lost, the
  emptied replica and followers that have not applied the entry all deny it, and five tries take only 250 ms.
- **Fix:** before a replica denies a token to a writer that looks for the leader, it applies what its log held when the question came.
  If it is recovering, or that takes over a second, it answers 503.
- **Test:** `tests/authority/test_faults.py::test_a_majority_that_is_behind_does_not_call_a_saved_token_invalid`.
- **Cost:** while a majority is recovering, a wrong token gives a timeout and not a prompt refusal.
- **Attempt to break it:** An independent tester read the change and wrote with a wrong token. Three or two of three replicas refused it in 0.3 s,
  and one alone gave a timeout.
