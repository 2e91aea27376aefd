# run-bundle-overrides-ca-without-hook

- **Found by:** the author of the hook, as its limit
- **How it showed:** A Python under `-I`, or with `PYTHONPATH` replaced, failed TLS if it set `session.verify`.
- **Cause:** It did not load the hook that ranks that setting above keel's bundle.
- **Fix:** The gate's library runs the hook ([design](../a-hook-without-pythonpath.md)). [Still open](../open/run-bundle-overrides-ca-without-hook.md) without that library.
- **Test:** tests/installers/test_own_connections.py::test_a_sessions_own_verify_counts
