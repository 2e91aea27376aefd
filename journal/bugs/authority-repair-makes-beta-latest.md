# authority-repair-makes-beta-latest

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a repair, a version published with `--tag next` was `latest`.
- **Cause:** The merge took the other side's files, and not its tags or notices.
- **Fix:** They are taken where that side has changed the project ([design](../never-lose-by-recovering.md)).
- **Test:** tests/authority/test_merge.py::test_a_version_keeps_the_tag_that_it_was_published_with
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
