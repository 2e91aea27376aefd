# page-search-drops-image-tag

- **Found by:** an independent tester
- **How it showed:** Searching `acme/app@v1` opened the whole repository.
- **Cause:** Only an exact version was kept, which for an image is a digest.
- **Fix:** An image has no ranges, so its tag is always kept.
- **Cost:** None known.
- **Test:** tests/images/test_page_references.py::test_a_revoked_image_is_found_by_each_reference_and_stays_revoked
- **Attempt to break:** An independent tester tried it, and it held.
