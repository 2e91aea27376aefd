# install-tar-among-fixtures-refuses

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A valid package was refused for an uncompressed `.tar` among its fixtures.
- **Cause:** Every block that looked like a header counted as a member.
- **Fix:** A file's content is skipped while all installers agree on where it ends ([design](../reading-odd-tarballs.md)).
- **Test:** `tests/install/test_unusual_projects.py::test_a_tar_among_the_fixtures_is_no_part_of_the_package`
- **Cost:** None known. After a link or another unusual header, a fixture still counts.
- **Attempt to break it:** An independent tester served six odd headers to npm, pnpm and Bun, and three of them now hid a revoked bundle: install-bundle-hides-in-file-content.
