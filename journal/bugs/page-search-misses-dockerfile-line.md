# page-search-misses-dockerfile-line

- **Found by:** an independent tester
- **How it showed:** `FROM acme/app:v1` and `image: acme/app:v1` did not find that revoked image, and an allowed package hid a revoked plain file of its name.
- **Cause:** Only a bare reference was read, and files were sought only if no project had the name.
- **Fix:** The words around a reference are taken off, and plain files are listed beside projects.
- **Cost:** A search for a project's name also reads the list of plain files; not measured.
- **Test:** `tests/images/test_page_references.py`
- **Attempt to break:** None yet.
