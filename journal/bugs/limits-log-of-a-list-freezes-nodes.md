# limits-log-of-a-list-freezes-nodes

- **Found by:** an independent tester
- **How it showed:** `keel log --from` with 2,000 versions froze a replica for 8 to 13 s, and `keel who --from` every mirror for 2 to 4 s.
- **Cause:** Each key of an event was compared with each target, in the event loop and without a rest.
- **Fix:** The targets are indexed by digest and by name, and the search rests after each target and each part of an event.
- **Test:** tests/incident/test_log_of_lists.py, which also compares the index with the plain comparison
- **Cost:** None known.
