# image-hold-moves-tag-past-min-age

- **Found by:** an independent tester
- **How it showed:** After a repository's hold was released, its tag gave 404 until the minimum age had passed.
- **Cause:** A refused pull during the hold moved the tag to upstream's new image, which the hold had kept from being admitted.
- **Fix:** A tag moves only to an image that is admitted, or has a stop of its own.
- **Cost:** None.
- **Test:** tests/images/test_pull_through.py::test_the_minimum_age_counts_from_the_first_request
- **Attempt to break:** An independent tester moved a tag upstream during a repository's hold, and the tag stayed. A release by that tag then frees the old image, not upstream's new one.
