# access-stopped-intake-shows-old-address-its-token

- **Found by:** an independent tester of the fixes to the operator's tools
- **How it showed:** An intake node that was down while a replica moved showed the old address its whole token.
- **Cause:** It followed the catalog with that token, at the addresses in its `node.toml`.
- **Fix:** It reads with the auditing form. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_intake_that_missed_a_move_shows_the_old_address_no_whole_token`
- **Cost:** two requests for each read from a replica of 0.3.0; not measured
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
