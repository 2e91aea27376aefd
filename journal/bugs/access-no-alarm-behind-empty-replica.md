# access-no-alarm-behind-empty-replica

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With no leader and an empty first replica, no alarm was posted.
- **Cause:** The others left it to the first that answered, which knew no webhook.
- **Fix:** The first of those that are furthest posts it. See [Webhooks](../webhooks.md).
- **Test:** `tests/incident/test_webhook_outages.py::test_an_empty_replica_is_not_left_to_raise_the_alarm`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
