# authority-objection-undoes-sweep

- **Found by:** an independent tester of the core, as a lead
- **How it showed:** In the leader's planner, a hold of a large project left some files allowed when a later op of the
  same write was rejected. It was not shown on real processes.
- **Cause:** The end of the hold's sweep shared a version with the next op, whose objection undid both. Only the next
  leader would have finished it.
- **Fix:** A version ends where a sweep does.
- **Test:** tests/stops/test_interrupted_log.py::test_a_later_objection_does_not_undo_the_end_of_a_sweep
- **Cost:** One more version after each stop of over 2,000 files in a longer write.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
