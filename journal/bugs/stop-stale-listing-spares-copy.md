# stop-stale-listing-spares-copy

- **Found by:** an independent tester
- **How it showed:** `keel revoke` exited 5 for a release that was newer than the listing, and no stop reached its bytes.
- **Cause:** Only unlisted projects got a look after a stop.
- **Fix:** Each such stop causes a look, also at intake's start, and the command waits for it.
- **Cost:** One page for each such project.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_stop_of_a_release_that_is_newer_than_its_listing_reaches_its_bytes`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
