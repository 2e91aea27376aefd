# promise-agent-calls-saved-project-unlisted
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** behind a cut-off mirror, saved projects of all five ecosystems were said not to exist.
- **Cause:** `Listings.leaves` did not look at whether the absence had been confirmed.
- **Fix:** an unconfirmed absence is a 412. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/promises/test_p5.py::test_a_saved_file_is_refused_only_as_stale_and_never_as_unlisted
- **Cost:** as for intake-cut-off-mirror-sends-uv-elsewhere.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
