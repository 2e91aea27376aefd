# run-curl-resolve-reaches-other-server

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `curl --resolve` reached the old server, and a smoke test passed.
- **Cause:** curl leaves the lookup to its proxy.
- **Fix:** The agent follows the caller's `--resolve`.
- **Test:** tests/installers/test_passing_on.py::test_curls_own_answer_for_a_name_is_followed
- **Cost:** Not for a host that is a source of packages, nor from a .curlrc.
- **Attempt to break it:** An independent tester tried `*`, `+` and `--connect-to`, which work. Of several addresses only the first is tried, so curl fails where it would have gone on to the second. That is not mended.
