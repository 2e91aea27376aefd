# page-calls-refused-bundler-settled
- **Found by:** an independent tester of the page.
- **How it showed:** a refused tarball had "nothing to wait for", or a green count, while a mirror lacked the revocation of what it bundles.
- **Cause:** the count went by the target's own history.
- **Fix:** its history includes that of the stopped packages in it. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/incident/test_page_claims.py::test_a_refused_tarball_waits_for_the_stop_of_what_it_bundles`.
- **Cost:** the history is asked for after the package, and no longer beside it.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
