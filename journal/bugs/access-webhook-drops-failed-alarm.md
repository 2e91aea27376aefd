# access-webhook-drops-failed-alarm

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** An alarm whose post had failed never arrived.
- **Cause:** Each try had only the alarms that still stood.
- **Fix:** A failed message is sent again unchanged. See [Webhooks](../webhooks.md).
- **Test:** `tests/incident/test_webhook_outages.py::test_a_failed_message_arrives_unchanged_and_a_revocation_is_named`
- **Cost:** after an outage, new events come one message later
- **Attempt to break it:** An independent tester only read the change, and found nothing.
