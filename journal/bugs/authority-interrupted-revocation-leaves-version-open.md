# authority-interrupted-revocation-leaves-version-open

- **Found by:** an independent tester
- **How it showed:** After a large revocation and the leader were killed together, versions whose files were revoked took new files.
- **Cause:** The next leader knew only the tombstones, and not which of them stood for whole versions.
- **Fix:** Each part saves that in a setting beside its tombstones, and the next leader closes those versions.
- **Cost:** 16 bytes of the log for each version.
- **Test:** tests/stops/test_interrupted_log.py::test_an_interrupted_revocation_closes_the_versions_that_it_named
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
