# run-tarball-path-is-taken-for-git

- **Found by:** an independent tester
- **How it showed:** After `bun add ./victim.tgz`, the revoked version passed an install and ran.
- **Cause:** That path matched the pattern for GitHub's `OWNER/REPOSITORY`.
- **Fix:** What `specs.local_tarball` takes for a tarball is no source.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_the_path_of_a_tarball_is_not_taken_for_a_repository
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
