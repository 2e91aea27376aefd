# image-nested-index-spares-platforms

- **Found by:** an independent tester
- **How it showed:** Revoking an upstream's tag exited 0, and spared the platforms of an index within its index.
- **Cause:** Only the outer index was read.
- **Fix:** A stop has intake list every manifest within the image, whatever its state, and admit none. If that fails, the command exits 6.
- **Cost:** One request to upstream for each platform that nobody has pulled.
- **Test:** tests/images/test_pull_through.py::test_a_revocation_reaches_the_platforms_of_an_unpulled_index
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
