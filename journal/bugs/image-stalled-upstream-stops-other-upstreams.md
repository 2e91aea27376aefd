# image-stalled-upstream-stops-other-upstreams

- **Found by:** an independent tester
- **How it showed:** Sixteen stalled downloads from one registry made first pulls from every other give 503.
- **Cause:** All upstreams shared one limit.
- **Fix:** Each has its own.
- **Cost:** Intake's spool may hold 16 blobs of each upstream.
- **Test:** tests/images/test_pull_through.py::test_stalled_downloads_of_one_upstream_hold_up_no_other
- **Attempt to break:** None yet.
