# client-overloaded-process-never-times-out

- **Found by:** an independent tester of the fixes to clients and mirrors
- **How it showed:** On overloaded cores, installs that should have been refused were still waiting minutes later. A `keel fetch --timeout 10` that got to run only every 2 s still waited after 60 s.
- **Cause:** The fix of client-suspended-command-times-out took every late turn off the timeout. In a process that is always behind, only 0.05 to 0.25 s of each turn counted, so it gave up none of its work.
- **Fix:** Only the longest stall since the last progress is taken off. That command is now refused after 17 s. See [serving the overdue](../serving-the-overdue.md#a-timeout-that-did-not-end).
- **Test:** tests/client/test_slow_sources.py::test_a_client_that_is_always_behind_with_its_work_still_gives_up
- **Cost:** Of two suspensions with no progress between them, the shorter counts as the mirrors' silence.
- **Attempt to break it:** An independent tester repeated the case on real processes (refused after 13 s), and read the change for stalls that grow. Only the longest is ever excused, and nothing was found.
