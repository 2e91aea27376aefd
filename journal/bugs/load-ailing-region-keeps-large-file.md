# load-ailing-region-keeps-large-file

- **Found by:** an independent tester of the fleet
- **How it showed:** Beside a healthy region, an install with a file of 2.5 MB took 13 s over stalled links and 51 s over slow ones. It now takes 0.9 and 1.8 s in the same check.
- **Cause:** A region should fetch one copy of a large file, so any file over 1 MiB stayed there while a mirror gave hints or 16 KiB a second.
- **Fix:** Another region costs more only for what a file has beyond 16 MiB ([design](../one-policy-for-choosing.md)).
- **Test:** tests/client/test_slow_sources.py::test_a_file_leaves_a_region_whose_mirrors_give_hints_and_few_bytes, and `region-stalled` and `region-slow` in tests/bench/test_simulator.py
- **Cost:** Behind a full link, each machine may take its own copy of a file of up to 16 MiB from outside. A far larger file still waits for 40% of the timeout in a region that is stalled and gives hints.
- **Attempt to break it:** None by an independent tester.
