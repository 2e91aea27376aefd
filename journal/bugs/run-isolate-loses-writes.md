# run-isolate-loses-writes

- **Found by:** a review of the specifications and the journal
- **How it showed:** Under `--isolate`, what a command wrote into a hidden cache folder was gone at its end.
- **Cause:** The folder was hidden by a file system in memory.
- **Fix:** The command gets an empty folder inside the real one, and a process outside its namespaces moves that up at the end. What would replace a file stays apart, and keel says where.
- **Test:** tests/installers/test_as_without_keel.py::test_isolation_loses_nothing_that_is_written_into_a_hidden_cache
