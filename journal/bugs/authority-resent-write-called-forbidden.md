# authority-resent-write-called-forbidden

- **Found by:** an independent tester of the fix to [authority-resent-publish-called-rejected](authority-resent-publish-called-rejected.md)
- **How it showed:** A relay lost the answer to a saved `keel publish`, and its token was then withdrawn. The command failed as `rejected`, while its files could be fetched.
- **Cause:** A refusal of the token was taken for the fate of all attempts, for any kind of write.
- **Fix:** The writer counts the requests of a write that were sent and not refused. If there is one, a refusal of the token is reported as `unknown`, with its reason.
- **Test:** `tests/stops/test_overtaken_commands.py::test_a_withdrawn_token_refuses_only_a_write_that_cannot_have_been_saved`
- **Cost:** A write whose earlier attempt never reached a leader is also called `unknown` in that case.
- **Attempt to break it:** An independent tester lost the answers to `keel publish`, `keel hold` and `keel import` in a relay, and withdrew their tokens. Each was `unknown`, where the earlier code called the publish `rejected`. With its token kept, the publish exited 0. A token that was withdrawn beforehand, lacked the scope or was for other names was still `rejected`. By reading only: a change of `keel admin` that meets this stays pending, and is no longer dropped.
