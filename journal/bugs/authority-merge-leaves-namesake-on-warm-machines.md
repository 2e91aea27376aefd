# authority-merge-leaves-namesake-on-warm-machines

- **Found by:** an independent tester
- **How it showed:** Warm machines went on installing a stranger's namesake that a merge had dropped.
- **Cause:** A record doubts only the digests in its new leaves, and a dropped entry has none.
- **Fix:** `Overlay` doubts the old digest whenever an allowed entry is dropped or gets other bytes. Deriving it where records are made would have changed their hashes, on which releases must agree.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_namesake_that_a_merge_drops_is_doubted
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
