# image-reserving-holds-one-image-for-good

- **Found by:** an independent tester
- **How it showed:** Reserving an upstream's repositories held one of three images, and that hold outlived the reservation.
- **Cause:** Files were keyed by their names, which for images are all alike, and no refresher follows images.
- **Fix:** At a start with other settings, intake holds every manifest of a reserved repository, and ends those holds elsewhere. Reserving now also holds a package whose removal upstream a person had overruled.
- **Test:** tests/images/test_pull_through.py::test_reserving_a_repository_holds_all_its_images_until_that_ends, and tests/intake/test_foreign_files.py::test_reserving_holds_a_file_whose_removal_upstream_was_overruled
- **Cost:** One more pass over the catalog at the first start after the upgrade.
