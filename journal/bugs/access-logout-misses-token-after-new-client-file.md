# access-logout-misses-token-after-new-client-file

- **Found by:** an independent tester of the operator's tools
- **How it showed:** With a new `client.toml`, `keel logout` said "You are not signed in.", and the saved token could still revoke.
- **Cause:** It looked only for files named by the configuration's present token.
- **Fix:** It ends every saved token that names this cluster's replicas, and names the others ([design](../what-an-older-copy-may-decide.md#saved-sign-ins)).
- **Test:** tests/signin/test_ending.py::test_a_logout_ends_a_token_that_was_saved_under_another_configuration
- **Cost:** A damaged file of another cluster now fails a logout too, after this cluster's tokens have been ended.
- **Attempt to break it:** An independent tester logged out with sign-ins at two real clusters. Each ended only its own,
  but one failed while its mirrors were down: [access-other-sign-in-fails-logout](access-other-sign-in-fails-logout.md).
