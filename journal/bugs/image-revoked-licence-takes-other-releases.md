# image-revoked-licence-takes-other-releases

- **Found by:** an independent tester
- **How it showed:** Revoking an artifact whose only file was a licence revoked every other artifact and plain release with that licence.
- **Cause:** The fix of `image-revoked-chart-is-pushed-again` revoked any artifact's only file. See [copies of images](../copies-of-images.md#wrong-guesses).
- **Fix:** A file that its title calls a licence or a notice is left, as for plain files.
- **Cost:** The leader reads the manifest too.
- **Test:** tests/images/test_copies.py::test_a_licence_or_a_signed_statement_takes_no_others_along
- **Attempt to break:** None yet.
