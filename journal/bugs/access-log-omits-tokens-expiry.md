# access-log-omits-tokens-expiry

- **Found by:** an independent tester.
- **How it showed:** `keel log` showed a token that was issued with `--for` just as one that never expires.
- **Cause:** Only a sign-in's line had the end.
- **Fix:** Every grant is described with its end, if it has one.
- **Cost:** None. Lines that are already stored stay as they are.
- **Test:** tests/cluster/test_token_words.py::test_the_log_says_when_an_issued_token_expires
- **Attempt to break:** An independent tester read the change and saw its test fail without it, and tried no other input.
