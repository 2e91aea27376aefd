# access-review-shows-intake-admin-token

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `keel review` sent intake the operator's whole token.
- **Cause:** Intake's routes took the scope `revoke`, which no weaker form had.
- **Fix:** They take the auditing form of such a token. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_intake_is_shown_no_whole_token_by_any_command`
- **Cost:** intake of 0.3.0 refuses the weaker form, so its alerts and digests are missing until it is upgraded
- **Attempt to break it:** An independent tester only read the change, and found nothing.
