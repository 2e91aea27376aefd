# page-review-hides-hold-through-layer

- **Found by:** an independent tester
- **How it showed:** `keel review` and the page showed no hold for an image that was held through its layer or its index.
- **Cause:** They read only the leaves of the image's own name and bytes.
- **Fix:** They also read those of its contents and of the indexes above it.
- **Cost:** not measured
- **Test:** tests/images/test_stops.py::test_a_held_image_says_whose_hold_it_is
- **Attempt to break:** An independent tester tried it, and it held.
