# page-revoked-tag-reads-held

- **Found by:** an independent tester
- **How it showed:** A revoked tag read "held" once its repository was held.
- **Cause:** The summary took the mildest state of the tag and its image.
- **Fix:** A tag whose image is revoked is revoked.
- **Cost:** None known.
- **Test:** tests/images/test_page_references.py::test_a_revoked_tag_does_not_read_held_with_its_repository
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
