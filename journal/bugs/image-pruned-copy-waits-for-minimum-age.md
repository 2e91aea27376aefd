# image-pruned-copy-waits-for-minimum-age

- **Found by:** an independent tester
- **How it showed:** A pruned image gave 404 for the whole minimum age again.
- **Cause:** Its mark of age was removed at its first admission.
- **Fix:** An image that was once admitted has served its age.
- **Test:** tests/deleting/test_prune.py::test_a_pruned_image_does_not_wait_for_the_minimum_age_again
