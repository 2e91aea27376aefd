# install-passes-misnamed-record

- **Found by:** an independent tester.
- **How it showed:** A revoked release whose record was `~ib-1.0.dist-info`, as a killed pip leaves it, could be imported, and both `keel install` and `keel check` exited 0.
- **Cause:** Such a record was taken to have no code. But pip renames a record and its code one after the other. The install also passed over an `.egg-info` without a version in its name.
- **Fix:** Both count as the release in their metadata: the first only while one of its modules is there, and no other record of its project is.
- **Cost:** Not measured.
- **Test:** tests/install/test_what_stays.py::test_a_revoked_package_whose_record_is_misnamed_does_not_pass
- **Attempt to break:** An independent tester tried it, and it held.
