# stop-list-in-parentheses-revokes-the-wrong-versions

- **Found by:** an independent tester.
- **How it showed:** The line `stealer (1.0.1, 1.0.4)` revoked the two versions between those, and left the named ones installable. It came with a fix since 0.6.0.
- **Cause:** Intervals were read in every ecosystem, and only `[a,b]` was taken for a possible list.
- **Fix:** Outside Maven, `(a,b)` is refused too.
- **Test:** tests/stops/test_ranges.py::test_a_line_that_may_be_a_list_or_a_range_is_refused
- **Cost:** Such an open interval must be written `> a, < b`, as in 0.6.0.
