# image-pushed-child-of-stopped-base-starts

- **Found by:** a review of the manual against the specifications
- **How it showed:** An image that had been built on a base and pushed started after that base was revoked.
- **Cause:** The catalog's verdict on a pushed image outranks its base's, whenever it was pushed.
- **Fix:** None yet. It is [open](../open/image-pushed-child-of-stopped-base-starts.md).
- **Test:** tests/known_bugs/test_remainders.py::test_an_image_that_was_pushed_before_its_bases_stop_does_not_start, which is expected to fail
