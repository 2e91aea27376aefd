# image-revoked-child-stops-folder-of-base

- **Found by:** an independent tester
- **How it showed:** After the revocation of an image that only added ENV, a folder with its base's files was refused.
- **Cause:** The new comparison of folders took every image with those files for the container's own.
- **Fix:** An image that adds no layer to one that the catalog allows is left out.
- **Cost:** Not measured.
- **Test:** tests/containers/test_derived.py::test_a_bases_folder_starts_though_an_image_with_the_same_files_is_revoked
- **Attempt to break:** None yet.
