# image-all-versions-spares-unpulled-repository

- **Found by:** an independent tester
- **How it showed:** `keel revoke --all-versions` of an upstream's repository that nobody had pulled held nothing, and its images then came.
- **Cause:** Only a project that intake could list was held, and it lists no repository.
- **Fix:** A name that starts with an upstream's host is held. The command still exits 5, since it cannot tell a typing error, and says that it is held.
- **Cost:** None.
- **Test:** tests/images/test_pull_through.py::test_revoking_all_versions_holds_a_repository_that_nobody_has_pulled
- **Attempt to break:** An independent tester revoked all versions of an unpulled repository. It was refused, and could be pulled after a release.
