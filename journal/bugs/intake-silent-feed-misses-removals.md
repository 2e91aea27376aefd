# intake-silent-feed-misses-removals

- **Found by:** an independent tester
- **How it showed:** With a feed of changes that named nothing, 5 of 6 removed versions installed after 100 s.
- **Cause:** Any answer counted as a working feed.
- **Fix:** A feed that has named nothing for 40 s counts as failing.
- **Cost:** A quiet upstream with such a feed gets up to one look a second.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_feed_of_changes_that_names_nothing_hides_no_removal`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
