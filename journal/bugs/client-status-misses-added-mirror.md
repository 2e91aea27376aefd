# client-status-misses-added-mirror

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `keel status --strict` missed a dead mirror that had been added, and failed for a removed one.
- **Cause:** It asked the file's mirrors.
- **Fix:** It takes them from the replicas. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_status_goes_by_the_catalogs_mirrors`
- **Cost:** one more request to each replica for each command; not measured
- **Attempt to break it:** An independent tester only read the change, and found nothing.
