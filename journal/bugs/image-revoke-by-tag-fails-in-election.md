# image-revoke-by-tag-fails-in-election

- **Found by:** an independent tester
- **How it showed:** With no leader for 3 s, `keel revoke REPOSITORY@TAG` exited 4 whatever its `--timeout`.
- **Cause:** Reading the tag needs a catalog with every saved write, and that was tried for 2 s.
- **Fix:** It is tried until the command's timeout.
- **Cost:** None.
- **Test:** tests/images/test_stops.py::test_a_revocation_by_tag_waits_for_the_authority
- **Attempt to break:** None yet.
