# image-check-passes-standard-purl

- **Found by:** an independent tester.
- **How it showed:** A list that named a revoked image by its standard package URL got an all-clear.
- **Cause:** The qualifiers were dropped, and the digest was not asked about.
- **Fix:** An image's URL is read as `keel revoke` reads it, and its digest is always asked about.
- **Cost:** None.
- **Test:** tests/intake/test_check_as_install.py::test_an_image_in_a_list_is_judged_by_its_digest
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
