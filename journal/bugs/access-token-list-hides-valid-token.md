# access-token-list-hides-valid-token

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a failed withdrawal, `keel token list` lacked a token that still revoked.
- **Cause:** It read the record with its unsent part.
- **Fix:** It lists what may be in force, and names `resume`. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_a_token_is_listed_until_its_withdrawal_is_saved`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
