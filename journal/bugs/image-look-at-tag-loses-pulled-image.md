# image-look-at-tag-loses-pulled-image

- **Found by:** an independent tester
- **How it showed:** After one `crane digest` of a tag that had moved, the tag gave 503 while upstream was down, although it had been pulled.
- **Cause:** The look moved the tag to an image of which intake had only the index.
- **Fix:** Intake then fetches the new image in the background, for the platforms that were pulled of the old one.
- **Rejected:** Moving the tag only afterwards gives the old image to the first pull after each release. Moving it back in an outage undoes a fix that some machines have, and two looks lose the former image.
- **Cost:** A tag that was once pulled and is still looked at has each new image fetched. [An outage before that ends](image-tag-is-lost-in-outage.md) moves the tag back.
- **Test:** tests/images/test_first_pulls.py::test_a_pulled_tag_that_has_moved_and_was_looked_at_outlasts_an_outage
