# merge-lets-publisher-end-anothers-hold

- **Found by:** reading the merge, and shown by an independent tester
- **How it showed:** An admin held a version in one history. Later, in the other, its publisher held and released it. The merge allowed the version. If both had only held it, the publisher could release the merged hold.
- **Cause:** People's holds have one owner, and the merge went by the later decision without looking at the publisher's pseudonym.
- **Fix:** An ended hold keeps the pseudonym only if that publisher ended it, and then ends only that publisher's hold. Two holds that are joined keep it only if both have it.
- **Test:** tests/authority/test_merged_holds.py::test_a_publisher_ends_no_one_elses_hold_through_a_merge. Four of its seven cases fail without the fix.
- **Cost:** If an admin released a version and its publisher then held and released it again, that admin's release is no longer seen, and the other history's hold stays.
