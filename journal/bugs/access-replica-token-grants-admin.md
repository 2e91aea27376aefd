# access-replica-token-grants-admin

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With no provider set, a replica's token made a lasting token with the scope admin.
- **Cause:** The leader saved whatever grant a sign-in carried.
- **Fix:** The grant must fit the rules, and ends when they say. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/authority/test_leader_checks.py::test_a_replica_gets_no_token_that_the_rules_could_not_give`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
