# install-yarn-4-needs-the-old-registry

- **Found by:** an independent tester
- **How it showed:** `keel install` of a yarn.lock with `__archiveUrl` failed once the old registry was off, although the catalog had the file.
- **Cause:** Yarn's checksum is no hash of the tarball, so the agent asked the locked host in order to compare.
- **Fix:** If that host is down or lacks the file, an admitted one is served, as long as Yarn has a checksum for it and is set to throw.
- **Test:** tests/intake/test_conditions.py::test_yarn_4_needs_no_locked_address_while_it_checks_its_checksums
