# load-slow-region-keeps-small-files

- **Found by:** an independent tester of the fleet
- **How it showed:** With 20 slow mirrors in the home region, 60 small files took 40 s.
- **Cause:** The nearest mirror that gave a hint was always tried next, at longer and longer intervals.
- **Fix:** The time lost on two mirrors of a region counts against its others ([design](../one-policy-for-choosing.md)).
- **Test:** tests/client/test_slow_sources.py::test_a_file_leaves_a_region_whose_mirrors_give_hints_and_few_bytes, and `region-slow` in tests/bench/test_simulator.py
- **Cost:** A machine that has left its region so stays away for up to 20 s.
- **Attempt to break it:** None by an independent tester.
