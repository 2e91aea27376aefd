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
