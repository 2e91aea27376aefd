# image-referrers-fail-without-the-api

- **Found by:** an independent tester
- **How it showed:** Upstream's 406 for referrers became 503, so clients did not try the tag.
- **Cause:** Only 404 meant that there is no such API.
- **Fix:** So do 400, 405, 406, and 401 with no challenge.
- **Cost:** not measured
- **Test:** tests/images/test_pull_through.py::test_an_upstream_may_lack_referrers_in_several_ways
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
