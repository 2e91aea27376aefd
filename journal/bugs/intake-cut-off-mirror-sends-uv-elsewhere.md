# intake-cut-off-mirror-sends-uv-elsewhere
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** behind a cut-off mirror a saved project got a 404, and uv installed another index's namesake.
- **Cause:** `Listings.leaves` did not look at whether the absence had been confirmed.
- **Fix:** an unconfirmed absence is a 412, as it was for files. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/promises/test_p5.py::test_a_saved_file_is_refused_only_as_stale_and_never_as_unlisted
- **Cost:** while the authority is out of reach, uv fails at a name that never existed. pip still steps back.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
