# access-daily-limit-nearly-doubles

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With a limit of 5 a day, a token revoked 9 digests in 7 minutes.
- **Cause:** The count was dropped whole, a day after its first revocation.
- **Fix:** It is dated by the last one. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/incident/test_second_person.py::test_no_24_hours_have_more_revocations_than_the_limit`
- **Cost:** A count starts again only after a day in which the token revoked nothing alone.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
