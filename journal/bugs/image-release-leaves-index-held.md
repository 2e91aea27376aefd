# image-release-leaves-index-held

- **Found by:** an independent tester
- **How it showed:** In a held repository, `keel release` of an index exited 0 and left it refused.
- **Cause:** Only the index was exempted, and its platforms passed the repository's hold up again.
- **Fix:** Marking passes an exemption down, to an upstream's blobs too.
- **Cost:** not measured
- **Test:** tests/images/test_stops.py::test_an_index_can_be_released_within_a_held_repository
- **Attempt to break:** An independent tester tried it, and it held.
