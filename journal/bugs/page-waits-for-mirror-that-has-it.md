# page-waits-for-mirror-that-has-it
- **Found by:** an independent tester of the page.
- **How it showed:** after a replica's restart, old stops said "Waiting for" a paused mirror that had them.
- **Cause:** a mirror that had never answered counted as being at version 0.
- **Fix:** such a mirror is listed under "No word from".
- **Test:** `tests/incident/test_page_claims.py::test_a_restarted_replica_claims_nothing_of_a_silent_mirror`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
