# image-revoke-rejects-standard-purl

- **Found by:** an independent tester
- **How it showed:** `keel revoke` exited 2 for an image's package URL as scanners print it.
- **Cause:** Its standard qualifiers were unknown.
- **Fix:** With `repository_url`, `tag` or `arch`, it means its digest, or else that repository's tag.
- **Cost:** not measured
- **Test:** tests/images/test_stops.py::test_a_scanners_package_url_names_its_image
