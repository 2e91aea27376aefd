# access-webhook-never-ends-alarm

- **Found by:** an independent tester of the operator's tools
- **How it showed:** An alarm's end was not posted after its replica had restarted.
- **Cause:** Raised alarms were kept in memory.
- **Fix:** The replica keeps them in a file. See [Webhooks](../webhooks.md).
- **Test:** `tests/incident/test_webhook_outages.py::test_an_alarm_is_ended_after_a_restart`
- **Cost:** a new file, `raised-alarms`, at format 1
- **Attempt to break it:** An independent tester only read the change, and found nothing.
