# store-long-bad-copy-refuses-install

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** With one flipped bit in one of two copies of 80 MiB, a fetch exited 6 after 30 s.
- **Cause:** The replica learnt of the damage only at the file's end, and passed the bad copy on until then.
- **Fix:** A bad chunk is never sent, and the same answer goes on from the other store
  ([design](../stores-that-are-slow-or-odd.md)).
- **Test:** tests/origin/test_pace.py::test_a_bad_chunk_is_taken_from_the_other_store_within_one_answer
- **Cost:** None known.
- **Attempt to break it:** An independent tester made one store's copy of a file of 9 MiB short, long, empty, missing,
  or wrong in the middle or at the end. Each installed and was repaired. A file with damage in both stores was refused.
