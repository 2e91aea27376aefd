# run-outage-refuses-other-commands

- **Found by:** a review of the manual's caveats
- **How it showed:** Without fresh metadata, even `keel run -- true` exited 4.
- **Cause:** The gate did not deny an install from an unknown tool's own cache, so no such command could be let start.
- **Fix:** It denies what is laid during the outage ([design](../commands-in-an-outage.md)).
- **Test:** tests/installers/test_outages.py. The tests' `wait_until_stale` now asks with `--no-gate`, which still exits 4.
