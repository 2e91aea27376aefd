# delete-ignores-timeout

- **Found by:** an independent tester
- **How it showed:** While no replica answered, `keel delete` and `keel prune` gave up at once, whatever `--timeout` said.
- **Cause:** The search for a replica raised its error past the loop that tries again.
- **Fix:** It is tried again until the timeout, unless the token is refused.
- **Test:** tests/deleting/test_faults.py::test_a_deletion_waits_for_a_replica_as_long_as_it_is_told
