# delete-by-tag-takes-other-tags-unsaid

- **Found by:** an independent tester
- **How it showed:** Deleting `app@pr-12` also took `prod`, and showed only a digest.
- **Cause:** The tag was turned into its digest, and the other tags were not looked at.
- **Fix:** It is refused unless all the tags or the digest are named. The preview shows an image's tags.
- **Test:** tests/deleting/test_prune.py::test_a_tag_does_not_take_the_other_tags_of_its_image_along
- **Cost:** Such a command, which 0.6.0 carried out, now exits 1.
