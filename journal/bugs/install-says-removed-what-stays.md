# install-says-removed-what-stays

- **Found by:** an independent tester of `keel install`
- **How it showed:** A package in a former member's folder was reported as removed, and stayed.
- **Cause:** The report went by the old receipt alone.
- **Fix:** It names only packages in the folders that were updated.
- **Test:** `tests/install/test_unusual_projects.py::test_a_former_members_package_is_not_called_removed`. Seen to fail on afeeb60.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test with and without it, and found nothing.
