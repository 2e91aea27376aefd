# image-tag-is-lost-in-outage

- **Found by:** a review of the specifications
- **How it showed:** A pulled tag gave 503 if it had moved, had been looked at, and upstream failed before intake had fetched the new image.
- **Cause:** The look had moved the tag, and [the fetch that follows](image-look-at-tag-loses-pulled-image.md) may fail or be cut short.
- **Fix:** While upstream fails, the tag goes back to the image that was pulled, unless that is stopped or a platform of the new one is here. So no machine loses a fix that it has. A second look keeps that image as the tag's former one.
- **Test:** tests/images/test_pull_through.py::test_a_pulled_tag_outlasts_an_outage_that_follows_a_look
- **Cost:** The log shows those moves.
