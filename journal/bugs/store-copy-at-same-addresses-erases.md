# store-copy-at-same-addresses-erases

- **Found by:** a review of the journal, which had it as a limit of [an earlier fix](store-trial-restore-erases-original.md)
- **It does not repeat.** Since that note was written, any restored cluster erases nothing in the stores until `keel admin take-over`, whatever its addresses.
- **Test:** tests/origin/test_trial_restore.py::test_a_new_cluster_erases_nothing_in_the_stores_until_it_is_told_to, which restores at the original's addresses
