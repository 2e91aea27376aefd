# image-revoked-signature-bars-signing-again

- **Found by:** an independent tester
- **How it showed:** After a signature in cosign's form was revoked, the image could not be signed again with any key.
- **Cause:** The fix of `image-repushed-copy-runs-revoked` took every configuration that names layers for an image's. See [copies of images](../copies-of-images.md#wrong-guesses).
- **Fix:** It must also name an operating system.
- **Cost:** None.
- **Test:** tests/images/test_copies.py::test_a_licence_or_a_signed_statement_takes_no_others_along
- **Attempt to break:** None yet.
