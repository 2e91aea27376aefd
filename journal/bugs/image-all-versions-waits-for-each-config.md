# image-all-versions-waits-for-each-config

- **Found by:** an independent tester
- **How it showed:** With a store that took 0.15 s for a read, revoking 700 images took 111 s.
- **Cause:** Their configurations were read in turn, and only waits of a whole quarter second counted against the limit.
- **Fix:** 32 are read at once, and all the time counts.
- **Cost:** Copies of the images that are not read within 10 s are not reached.
- **Test:** tests/images/test_copies.py::test_many_quick_reads_use_up_a_revocations_time_too
- **Attempt to break:** None yet.
