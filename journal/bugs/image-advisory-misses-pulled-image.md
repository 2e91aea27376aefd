# image-advisory-misses-pulled-image

- **Found by:** an independent tester
- **How it showed:** An image was pulled, and its tag then moved to a fix. An advisory on that tag held the fix, and the first image was still served.
- **Cause:** `by_digests` resolves only a tag's present image, and `image_in` knows one spelling of a repository.
- **Fix:** None yet. It is [open](../open/image-advisory-misses-pulled-image.md).
- **Test:** tests/known_bugs/test_remainders_upstreams.py::test_an_advisory_reaches_a_pulled_image_whose_tag_has_moved, which is expected to fail
