# limits-unrelated-revocations-stall-starting-jobs

- **Found by:** an independent tester
- **How it showed:** During two or three unrelated revocations a second, jobs in large trees took three times as long.
- **Cause:** Each revocation ended all verdicts, and the next package asked for its whole tree again.
- **Fix:** A tree that was slow to clear is not asked about again until its single packages have taken 0.1 s, by when the agent has its verdicts at hand. No verdict outlasts a revocation.
- **A first try** waited ten times as long as the tree had taken, and left all to single packages: six jobs took 24 and 25 s, against 4 s without revocations.
- **Test:** tests/gate/test_many_jobs.py::test_a_slow_tree_is_not_asked_about_again_at_each_revocation
