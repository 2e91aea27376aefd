# authority-merge-undoes-repeated-push

- **Found by:** an independent tester
- **How it showed:** After a restore, a push or `keel publish --tag` put a tag where the backup had it. The late merge moved it to the earlier, bad release.
- **Cause:** The fix of `authority-merge-undoes-restated-tag` left out tags that come with a publish, and those of images.
- **Fix:** They are logged whenever a publisher states them.
- **Cost:** Repeating a publish with a tag makes a version of the catalog and a line.
- **Test:** `tests/authority/test_merge_rule.py::test_a_tag_that_a_repeated_publish_states_counts_as_changed`
- **Attempt to break:** None yet.
