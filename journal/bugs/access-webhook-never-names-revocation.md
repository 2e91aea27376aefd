# access-webhook-never-names-revocation

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A revocation after 20 holds in a receiver's outage was only counted.
- **Cause:** A message kept its oldest events.
- **Fix:** A revocation displaces another event. See [Webhooks](../webhooks.md).
- **Test:** `tests/incident/test_webhook_outages.py::test_a_failed_message_arrives_unchanged_and_a_revocation_is_named`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
