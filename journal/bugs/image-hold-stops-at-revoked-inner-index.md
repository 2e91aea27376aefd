# image-hold-stops-at-revoked-inner-index

- **Found by:** an independent tester
- **How it showed:** With one platform of a nested index revoked, a hold of the outer index's bytes missed the other platform, and so did its release.
- **Cause:** Holds went down one level at a time, and the inner index's tombstone can carry none.
- **Fix:** A hold is stored at every depth, with the held index as its origin. Ending the inner index's holds with the outer one's, as first proposed, would have ended a person's separate hold on the inner index.
- **Cost:** Not measured.
- **Test:** tests/images/test_stops.py::test_a_hold_and_its_release_pass_a_revoked_inner_index
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
