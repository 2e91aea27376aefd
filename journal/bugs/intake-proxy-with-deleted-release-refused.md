# intake-proxy-with-deleted-release-refused

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** `lib==2.0` was refused behind a caching proxy that had kept 1.5.
- **Cause:** The agent took that proxy for an index with a project of its own.
- **Fix:** A release that is asked for exactly is offered ([design](../vetting-what-was-refused.md)). A range is still
  refused: that is intake-proxy-with-deleted-release-refuses-range.
- **Test:**
  tests/intake/test_other_indexes.py::test_an_exact_version_installs_behind_a_proxy_that_has_kept_a_deleted_one. Whether
  it was seen to fail without the fix was not recorded.
- **Cost:** None known.
- **Attempt to break it:** an independent tester only read the change and its test, and found nothing.
