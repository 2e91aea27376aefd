# load-stopped-command-blocks-the-home

- **Found by:** an independent tester of mirrors
- **How it showed:** A suspended `keel fetch` made the other commands of its home wait without end, and in silence.
- **Cause:** The locks of the trusted state and of the cache had no deadline.
- **Fix:** Both have one. Without the cache's lock a command does without caching
  ([design](../slow-links-and-names.md)).
- **Test:** tests/client/test_budget.py::test_a_command_that_keeps_the_caches_lock_costs_others_only_the_caching, and
  tests/client/test_odd_machines.py for the trusted state
- **Cost:** A command that waits 2 s for the cache's lock downloads those files again the next time.
- **Attempt to break it:** An independent tester read each use of the cache's locks, and held one in a home that had no index yet. A fetch took 2.4 s and worked.
