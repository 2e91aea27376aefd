# image-held-repository-spares-revoked-platforms

- **Found by:** an independent tester
- **How it showed:** An unpulled index was revoked in a held repository. After the release, its platforms could be pulled.
- **Cause:** The command had the index admitted in order to learn its platforms, and nothing held is admitted.
- **Fix:** A stop has intake list every manifest within the image, whatever its state, and admit none. If that fails, the command exits 6.
- **Cost:** One request to upstream for each platform that nobody has pulled.
- **Test:** tests/images/test_pull_through.py::test_a_revocation_reaches_the_platforms_of_an_unpulled_index
- **Attempt to break:** An independent tester only read it.
