# intake-removed-file-returns-with-its-release

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A deleted wheel installed again when the rest of its release returned.
- **Cause:** The release's hold ended for all its files, and the ETag kept later looks from noticing.
- **Fix:** The missing files get their own holds in the same write. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_takedowns.py::test_a_file_that_stays_away_is_held_when_its_release_returns`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
