# image-revoked-platform-ends-index-hold

- **Found by:** an independent tester
- **How it showed:** Revoking a layer of a held image freed its other platform.
- **Cause:** The search for held indexes left out revoked ones, and a tombstone replaces the holds on its bytes.
- **Fix:** The search has revoked indexes too, and holds on bytes are stored on the platforms.
- **Cost:** not measured
- **Test:** tests/images/test_stops.py::test_revoking_one_platform_ends_no_hold_on_the_other
- **Attempt to break:** An independent tester found `image-hold-stops-at-revoked-inner-index`.
