# page-opens-other-scope-for-tarball-address
- **Found by:** an independent tester of the page.
- **How it showed:** the address of @angular/core's revoked tarball opened @babel/core's file, as allowed.
- **Cause:** only the last part of an address was read.
- **Fix:** a project whose name the folders spell comes first, and in a registry's layout no other is offered. So it is for Maven's groups. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/incident/test_page_search.py::test_search_opens_the_namesake_that_is_meant`.
- **Cost:** a local path of the form `NAME/VERSION/FILE` that lacks the scope or group finds nothing. The file's name alone does.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
