# prune-older-than-misses-use-while-comparing

- **Found by:** an independent tester of the fixes
- **How it showed:** A version that was fetched while a prune compared upstream's copies was deleted.
- **Cause:** The mirrors were asked first.
- **Fix:** They are asked last, for the time of the comparing too.
- **Test:** tests/deleting/test_prune.py::test_use_while_upstream_is_asked_counts_and_a_silent_one_is_given_up
