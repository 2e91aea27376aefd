# intake-vendor-copy-calls-public-release-absent

- **Found by:** an independent tester
- **How it showed:** A locked public release was "not there" if a vendor had an older copy, also for an hour after an outage.
- **Cause:** A file's request never said where it was locked, and an outage was cached as "the vendor's own".
- **Fix:** The release is refused as undecided, with the command that decides. During an outage it is unavailable, and that is not cached. [Design](../whose-name-it-is.md).
- **Cost:** The release installs only once `--upstream-names` is given.
- **Test:** `tests/intake/test_vendors.py::test_a_locked_public_release_is_not_called_absent_for_a_vendors_copy`
- **Attempt to break:** An independent tester tried it, and it held.
