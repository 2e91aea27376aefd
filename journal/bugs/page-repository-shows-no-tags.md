# page-repository-shows-no-tags

- **Found by:** an independent tester
- **How it showed:** A repository's page counted layers as versions and showed no tags. A short digest found nothing. An ended hold lost its note when a wider one followed.
- **Cause:** The page read only entries, the search only whole digests, and the note only the target's state.
- **Fix:** Images show their tags, and layers are marked and not counted. Twelve or more digits find an image. An ended hold says that another one holds its target.
- **Cost:** A search for a short digest reads the images' entries. Not measured.
- **Test:** tests/images/test_page_references.py::test_a_repository_shows_its_tags_and_which_holds_have_ended
- **Attempt to break:** An independent tester tried it, and it held.
