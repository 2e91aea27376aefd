# run-listing-lags-behind-publish
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** a uv that was pointed at the agent by hand did not find a release that had just been published.
- **Cause:** mirrors gather their pushes, and a listing went by the last one. Only commands under `keel run` asked for the current beat.
- **Fix:** a listing for any other caller asks first. Requests share one try, and a failed one is not repeated until there is a newer beat.
- **Test:** tests/agent/test_registry.py::test_a_listing_has_what_was_just_published_though_no_beat_was_pushed
- **Cost:** a round trip to a mirror for each group of such requests; not measured.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
