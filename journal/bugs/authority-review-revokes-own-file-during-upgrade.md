# authority-review-revokes-own-file-during-upgrade

- **Found by:** an independent tester of the operator's tools
- **How it showed:** `keel review --revoke` against replicas of dd05e14 revoked the company's own file.
- **Cause:** That leader drops the field that spares it.
- **Fix:** The writer refuses to send it such a revocation. See [Dating a command](../dating-a-command.md).
- **Test:** `tests/migration/test_old_leader.py::test_what_it_would_misread_is_refused_and_stops_still_work`
- **Cost:** Until the leader is upgraded, use `keel revoke`.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
