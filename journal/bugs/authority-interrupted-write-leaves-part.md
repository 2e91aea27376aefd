# authority-interrupted-write-leaves-part

- **Found by:** an independent tester
- **How it showed:** A publish of 9,000 files and the leader were killed together, and 4,000 files stayed published for good.
- **Cause:** Only the command knew the rest of the ops.
- **Fix:** Before the first file, the leader saves all the ops in settings of the catalog. If the sender has not come back 5 s after an interruption, the leader
  finishes the publish. Until then a part is visible, as it is between the parts of any long publish. Hidden entries would close that too, but need a new
  format.
- **Cost:** A publish of over 2,000 files goes through the log twice. Not measured.
- **Test:** tests/authority/test_whole_publishes.py::test_the_next_leader_finishes_a_publish_that_never_comes_back
- **Attempt to break:** An independent tester tried it, and it held.
