# client-review-revokes-on-one-replicas-word

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** `keel review --revoke` revoked for good a version whose advisory had been overruled.
- **Cause:** It took its holds from one stale replica, and the leader did not check them.
- **Fix:** It requires the leader's version, and the leader checks that an advisory still holds each target. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/incident/test_stale_replica.py::test_the_leader_revokes_on_an_advisorys_word_only_while_it_holds`
- **Cost:** one more empty write for each decision
- **Attempt to break it:** An independent tester only read the change, and found nothing.
