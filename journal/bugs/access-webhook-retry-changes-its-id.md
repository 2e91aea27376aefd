# access-webhook-retry-changes-its-id

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Three tries of one message had three ids.
- **Cause:** Each try made a new message.
- **Fix:** A failed message is sent again unchanged. See [Webhooks](../webhooks.md).
- **Test:** `tests/incident/test_webhook_outages.py::test_a_failed_message_arrives_unchanged_and_a_revocation_is_named`
- **Cost:** after an outage, new events come one message later
- **Attempt to break it:** An independent tester only read the change, and found nothing.
