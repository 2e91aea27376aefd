# image-standard-purl-loses-repository

- **Found by:** an independent tester
- **How it showed:** `keel revoke` of a scanner's package URL spared an unpulled index's platforms. With a layer's digest, it revoked other repositories' images.
- **Cause:** A fix of `image-revoke-rejects-standard-purl` took that URL for its bare digest, to which the rules for an unread image do not apply.
- **Fix:** That fix is undone, since the bug that it caused was the worse. [A later fix](image-revoke-rejects-standard-purl.md) keeps the repository.
- **Cost:** None known; not measured.
- **Test:** tests/images/test_stops.py::test_a_scanners_package_url_with_a_layers_digest_revokes_no_image
- **Attempt to break:** None yet.
