# image-lost-in-restore-cannot-be-pushed-again

- **Found by:** an independent tester
- **How it showed:** Tools never uploaded an image whose bytes a restore had lost.
- **Cause:** Their `HEAD` got 503 after 30 s.
- **Fix:** What is marked as lost gets 404 at once, and is not mounted.
- **Cost:** not measured
- **Test:** tests/images/test_pushes_under_way.py::test_an_image_that_a_restore_has_lost_is_asked_for_again
- **Attempt to break:** None yet.
