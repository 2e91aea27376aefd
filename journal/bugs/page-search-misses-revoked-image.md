# page-search-misses-revoked-image

- **Found by:** an independent tester
- **How it showed:** `acme/app:v1` and a plain file's name found nothing, though both were revoked.
- **Cause:** The search knew only packages' pins, and files that are named after their projects.
- **Fix:** It reads `[HOST/]NAME[:TAG][@DIGEST]`, and looks through the plain files' names.
- **Cost:** A search that names no project reads the plain files' entries, in time slices. Not measured.
- **Test:** tests/images/test_page_references.py::test_a_revoked_image_is_found_by_each_reference_and_stays_revoked, and ::test_a_plain_file_is_found_by_its_name
- **Attempt to break:** An independent tester found `page-search-misses-dockerfile-line`.
