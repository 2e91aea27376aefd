# image-held-index-spares-platforms-copy

- **Found by:** an independent tester
- **How it showed:** After `keel hold sha256:INDEX`, a platform's copy in another repository could be pulled.
- **Cause:** A platform looked for held indexes only in its own repository.
- **Fix:** A hold on an index's bytes is stored on each platform's bytes, with the index as its origin. See [stops of images](../stops-of-images.md).
- **Cost:** not measured
- **Test:** tests/images/test_stops.py::test_a_hold_of_an_indexs_bytes_covers_a_platforms_copy
- **Attempt to break:** An independent tester tried it, and it held.
