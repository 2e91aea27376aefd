# authority-merge-revokes-spared-copy

- **Found by:** an independent tester
- **How it showed:** A merge revoked and erased a published file that `keel review --revoke` had spared.
- **Cause:** The revoked version came first, and its sweep made a tombstone from our entry, which did not record the sparing.
- **Fix:** A step ahead of each merged revocation spares the bytes that neither history has revoked. They are held, unless the revoking history had spared them. See [the rule](../one-rule-for-merges.md).
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_copy_that_a_review_has_spared_stays, and the test after it
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
