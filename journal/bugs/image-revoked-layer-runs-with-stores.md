# image-revoked-layer-runs-with-stores

- **Found by:** an independent tester
- **How it showed:** With object stores, copies of a revoked image or layer still ran.
- **Cause:** The leader read only its own disk. See [copies of images](../copies-of-images.md#wrong-guesses).
- **Fix:** It reads a store too.
- **Cost:** A revocation of an image can wait 10 s for a slow store.
- **Test:** tests/origin/test_image_copies.py
- **Attempt to break:** An independent tester found that reads under 0.25 s never used up the 10 s, so that revoking 700 images took 111 s.
