# access-last-star-is-called-misplaced

- **Found by:** an independent tester
- **How it showed:** `keel token issue --prefix 'npm/@acme/*'` was refused, saying that a star can stand only at the end.
- **Cause:** The fix of `access-prefix-with-star-matches-nothing` expected the last star to have been taken off.
- **Fix:** `issue` takes it off.
- **Cost:** None known; not measured.
- **Test:** `tests/cluster/test_token_words.py::test_a_prefix_may_end_in_a_star`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
