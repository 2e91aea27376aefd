# load-dead-replicas-name-stops-mirrors

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With four live replicas and one name that fails after 10 s, the mirrors' beats expired.
- **Cause:** As for load-dead-regions-names-stop-installs.
- **Fix:** The same, also for a node's calls to stores and webhooks. See [slow links and names](../slow-links-and-names.md).
- **Test:** tests/client/test_slow_sources.py::test_names_that_do_not_resolve_delay_no_other
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
