# limits-many-jobs-swamp-their-agent

- **Found by:** an independent tester
- **How it showed:** Forty jobs on one host, each with a tree of 4,500 packages, hardly ended when they started at once.
- **Cause:** The agent read each tree in a thread of its own. They fought for the interpreter, and all its other work in threads waited behind them.
- **Fix:** One thread reads the trees in turn, and nothing else waits for it.
- **Test:** tests/gate/test_many_jobs.py::test_trees_are_read_in_turn_and_hold_up_no_other_work
