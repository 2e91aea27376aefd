# image-revoked-midway-is-called-unlisted

- **Found by:** an independent tester
- **How it showed:** A pull whose image was revoked after its manifest had come got 404 for a layer, with advice to publish it.
- **Cause:** A revoked image's blobs are dropped without a tombstone, so that a fix can bring them again. Nothing said why.
- **Fix:** The leaf of the blob's version keeps the reason, and a GET of the absent blob gets 403 with it. A push's HEAD still gets 404.
- **Cost:** One more leaf for each dropped blob; not measured. Blobs that an earlier release dropped still get 404.
- **Test:** tests/images/test_stops.py::test_a_pull_that_a_revocation_overtakes_is_told_the_reason
- **Attempt to break:** None yet.
