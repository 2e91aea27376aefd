# mirror-backlog-starves

- **Found by:** an independent tester
- **How it showed:** At 1.25 times a mirror's capacity, a sixth of valid fetches got no answer in 30 s, while later callers were served in a second.
- **Cause:** Fallbacks, retries and callers that had waited a second were served only when no new caller waited.
- **Fix:** After a burst of 16, new callers and the backlog take turns ([design](../slow-is-not-stale.md)).
- **Cost:** In an overload, fewer new callers are served within a second. Not measured.
- **Test:** tests/node/test_caller_queue.py::test_nobody_starves_in_a_mild_overload
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
