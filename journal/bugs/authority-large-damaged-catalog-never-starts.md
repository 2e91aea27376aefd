# authority-large-damaged-catalog-never-starts

- **Found by:** an independent tester
- **How it showed:** A replica with zeroed pages in a catalog of over 256 MiB ended in a traceback at every start.
- **Cause:** So large a catalog is audited only after the start, which reads some settings before anything handles damage.
- **Fix:** Whatever ends a replica and may be damage leads to an audit. A catalog that fails it is set aside and copied again. A single replica keeps it, and names `keel repair`.
- **Cost:** A replica that ends on other damage audits its catalog first.
- **Test:** `tests/cluster/test_large_damaged_catalog.py`
- **Attempt to break:** An independent tester only read the change, and saw no flaw.
