# check-other-list-fails-clean-environment

- **Found by:** an independent tester
- **How it showed:** `keel check` exited 1 for a clean environment of public packages, since another list in the project named a second index.
- **Cause:** Any of its names might then be private, so none was sent upstream, and the catalog never listed them.
- **Fix:** Intake lists [those that upstream's own list has](../unknown-origin.md#private-names).
- **Cost:** Intake reads that list, at most once a minute.
- **Test:** tests/install/test_unknown_origin.py::test_a_public_package_is_listed_so_that_its_digest_counts
