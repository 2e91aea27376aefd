# prune-forbidden-file-blocks-its-project

- **Found by:** an independent tester of the fixes
- **How it showed:** A 403 for one pruned copy kept it from coming back, and its project's others from being freed.
- **Cause:** It failed the whole comparison.
- **Fix:** It is a no for that file.
- **Test:** tests/deleting/test_prune.py::test_a_copy_stays_unless_upstream_sends_the_same_bytes
