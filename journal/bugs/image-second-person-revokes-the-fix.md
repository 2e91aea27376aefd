# image-second-person-revokes-the-fix

- **Found by:** an independent tester
- **How it showed:** A second person ran the same command, as advised, and revoked the fix that had taken the tag.
- **Cause:** Each command read the tag anew.
- **Fix:** The advice names digests. A tag's leaf keeps the image that it named before, and `keel revoke` refuses the tag while that image awaits a second person.
- **Cost:** not measured
- **Test:** tests/images/test_stops.py::test_a_second_person_confirms_the_image_that_was_meant_and_not_its_fix
- **Attempt to break:** An independent tester tried it, and it held.
