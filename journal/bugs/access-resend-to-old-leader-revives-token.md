# access-resend-to-old-leader-revives-token

- **Found by:** an independent tester of the operator's tools
- **How it showed:** `keel admin resend` from a backup revived a withdrawn token while 0.3.0 led.
- **Cause:** It trusted the leader to keep withdrawals, which that release does not.
- **Fix:** It sends such a leader only the roots and the withdrawals, and exits 1.
- **Test:** `tests/migration/test_moved_replica.py::test_tokens_are_not_sent_again_to_a_leader_of_that_release`. The tester's script failed before the fix; this test was not run without it.
- **Cost:** One more request.
- **Attempt to break it:** An independent tester tried a restore, a mirror's token and a leader of 0.3.0, and found
  access-withdrawal-trusts-the-folder.
