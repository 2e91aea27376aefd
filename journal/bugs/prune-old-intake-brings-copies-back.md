# prune-old-intake-brings-copies-back

- **Found by:** an independent tester of the fixes
- **How it showed:** While intake ran 0.6.0, each pruned copy that fell due was stored again.
- **Cause:** That release leaves deleted files out of its answer, which was taken for upstream's no.
- **Fix:** The leader asks with a kind of query that 0.6.0 refuses, so the copies wait, and `keel status` says so.
- **Test:** tests/deleting/test_prune.py::test_a_pruned_copy_is_not_freed_while_upstream_does_not_answer has the waiting. No test runs that intake
