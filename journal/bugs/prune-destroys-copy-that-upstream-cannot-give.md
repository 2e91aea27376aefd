# prune-destroys-copy-that-upstream-cannot-give

- **Found by:** an independent tester
- **How it showed:** The only copy of a file was freed although upstream had rebuilt it, or its link gave 404.
- **Cause:** A name on upstream's page was taken for the bytes.
- **Fix:** Intake downloads and compares, at the prune and again before the freeing. A request that meets other bytes brings a pruned copy back. See [what pruning may take](../what-pruning-may-take.md).
- **Test:** tests/deleting/test_prune.py::test_a_copy_stays_unless_upstream_sends_the_same_bytes
- **Cost:** Pruning upstreams' copies downloads them, and freeing them takes a running intake.
