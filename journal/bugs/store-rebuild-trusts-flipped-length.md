# store-rebuild-trusts-flipped-length

- **Found by:** an independent tester of the fixes to the core, from a lead
- **How it showed:** With the index lost and one bit of a record's length flipped, a store lost sound neighbours of that record too. It was shown on the store itself, not on a cluster.
- **Cause:** A length was trusted if a record followed it. And the search after damage trusted content that read as a header, if its length led into zeros.
- **Fix:** See [a record's length](../what-an-older-copy-may-decide.md#a-records-length).
- **Test:** tests/blobs/test_faults.py::test_a_flipped_length_that_looks_right_costs_a_rebuild_no_other_blob
- **Cost:** A rebuild drops a file that is made to end in a run of pack records of just the right length. Its time was not measured.
- **Attempt to break it:** An independent tester ran the scan from before and after the fix over 27,000 packs of random bytes and of parts of a shared library: sound, cut, with flipped bits, and with zeroed or overwritten sectors. It was not run on a cluster. Sound and cut packs lost nothing. One flipped bit cost a neighbour in 3 of 3,000 packs, against 11 before, and two flipped headers in 260, against 267. Its test fails without the fix, and passed three times on busy cores.
