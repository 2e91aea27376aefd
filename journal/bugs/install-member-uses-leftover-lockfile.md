# install-member-uses-leftover-lockfile

- **Found by:** an independent tester of `keel install`
- **How it showed:** In a workspace's member, its own old lockfile was installed.
- **Cause:** The nearest lockfile counted.
- **Fix:** The workspace's comes first.
- **Test:** `tests/install/test_unusual_projects.py::test_a_members_leftover_lockfile_does_not_count`. Seen to fail on afeeb60.
- **Cost:** Each install looks for a workspace above it. Not measured.
- **Attempt to break it:** An independent tester only read the change and ran its test with and without it, and found nothing.
