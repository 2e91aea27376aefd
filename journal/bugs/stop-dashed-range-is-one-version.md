# stop-dashed-range-is-one-version

- **Found by:** an independent tester.
- **How it showed:** `1.0.1-1.0.3 || 2.0.0` revoked only 2.0.0, with exit 0. It came with a fix since 0.6.0.
- **Cause:** The list's reader doubted the word and handed it to the reader of ranges, which took it for one prerelease.
- **Fix:** Both use one test for a rising pair, and the line is refused.
- **Test:** tests/stops/test_ranges.py::test_a_line_that_may_be_a_list_or_a_range_is_refused
- **Cost:** A real version of that form needs a package URL.
