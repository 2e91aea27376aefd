# time-fast-replica-outvotes-distant-one
- **Found by:** an independent tester of the core
- **How it showed:** Fresh machines were refused under a new beat, with a fast replica near and a sound one 0.36 s away.
- **Cause:** When two stamps disagreed, the third had only 0.3 s.
- **Fix:** It has 1.5 s. This matters more now that every machine asks the time. See [what a client's clocks may say](../what-a-clock-may-say.md).
- **Test:** tests/faults/test_client_clocks.py::test_a_fast_replica_nearby_does_not_outvote_a_sound_one_far_away
- **Cost:** With one wrong clock and one paused node, an answer takes 1.5 s.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
