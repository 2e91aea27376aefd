# image-revoked-child-stops-allowed-bases-children

- **Found by:** an independent tester
- **How it showed:** Once an image that only added `ENV` to an allowed base was revoked, unlisted images on that base did not start where the base had not been pulled.
- **Cause:** The fix of `image-converted-archive-starts-revoked` stopped whatever had all of a stopped image's layers. See [copies of images](../copies-of-images.md#wrong-guesses).
- **Fix:** Only an image with exactly those layers counts as its converted copy.
- **Cost:** An unlisted image that adds no layer to that base is still refused there, as in `image-revoked-child-stops-its-base`.
- **Test:** tests/containers/test_derived.py::test_a_child_of_an_allowed_base_starts_where_only_it_was_pulled
- **Attempt to break:** An independent tester built a child on a stored, converted archive of a revoked image, and it was still refused.
