# page-opens-unrelated-package
- **Found by:** an independent tester of the page.
- **How it showed:** a search for `pip install flask` opened npm's `unpipe`, with its button for a hold.
- **Cause:** any first word before a space was read as a name with a version after it, and then as a part of a name.
- **Fix:** a space ends a name only if something like a version or a range follows.
- **Test:** the commands among `SPELLINGS` in `tests/incident/test_page_search.py`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester searched for six commands and three names with a version or tag, and got no unrelated package.
