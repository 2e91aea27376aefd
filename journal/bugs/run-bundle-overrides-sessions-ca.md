# run-bundle-overrides-sessions-ca

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** A program that set `session.verify` failed TLS under keel.
- **Cause:** requests ranks `REQUESTS_CA_BUNDLE` above it, and keel always sets that.
- **Fix:** The hook lets the session's value count, with the agent's certificate added, unless the user has set the
  variable ([design](../what-is-handed-on.md)).
- **Test:** tests/installers/test_own_connections.py::test_a_sessions_own_verify_counts
- **Cost:** The hook wraps one method of requests. A Python without the hook, as under `-I`, is as before: that is run-bundle-overrides-ca-without-hook.
- **Attempt to break it:** an independent tester read the entry and ran its test, and tried nothing more.
