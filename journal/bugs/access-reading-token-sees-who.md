# access-reading-token-sees-who

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** The token of client.toml had the sign-ins proved, with each address, and matched those against the
  hash in a waiting revocation.
- **Cause:** Settings and holds are shown whole in proofs, and had names or their plain hashes.
- **Fix:** They are sealed or hashed with a secret that lies in a concealed leaf
  ([design](../what-the-leader-checks.md#a-reading-token-learns-who-has-signed-in)).
- **Test:** tests/signin/test_private_names.py::test_only_the_log_names_those_who_signed_in_or_asked
- **Cost:** No new format. Each sign-in takes about 200 bytes more, and one decryption where it is looked up. Nothing is
  hidden until all replicas are upgraded, and earlier proposals and counts keep their hashes.
- **Attempt to break it:** An independent tester signed in, proposed, confirmed, withdrew and read the log at each stage of a
  rolling upgrade from 0.3.0, after a restore from before the secret, and after a repair. Nobody could confirm their own
  proposal. A mirror that is left on 0.3.0 accepts the tokens, but knows them by their sealed names. The page was not tried.
