# mirror-busy-neighbour-starves-fallback

- **Found by:** an independent tester
- **How it showed:** When a mirror froze and its neighbour had a steady, short queue, every machine that fell back was refused after 30 s.
- **Cause:** Fallbacks, retries and callers that had waited a second were served only when no new caller waited.
- **Fix:** After a burst of 16, new callers and the backlog take turns ([design](../slow-is-not-stale.md)).
- **Cost:** In an overload, fewer new callers are served within a second. Not measured.
- **Test:** tests/node/test_caller_queue.py::test_a_fallback_gets_in_beside_a_queue_that_never_empties
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
