# access-revoke-shows-intake-admin-token

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** The preview of `keel revoke`, and `keel review --dismiss`, sent intake the whole token.
- **Cause:** Intake's routes took the scope `revoke`, which no weaker form had.
- **Fix:** They take the auditing form, and a dismissal the leader's permit too. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_intake_is_shown_no_whole_token_by_any_command`
- **Cost:** intake of 0.3.0 refuses the weaker form, so its alerts and digests are missing until it is upgraded. Dismissing takes a leader
- **Attempt to break it:** An independent tester only read the change, and found nothing.
