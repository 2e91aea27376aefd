# image-tag-list-hides-upstreams-fix

- **Found by:** an independent tester
- **How it showed:** After upstream moved a revoked tag to a fix, the list of tags left it out until someone pulled it.
- **Cause:** A tag was judged by the image that was last pulled by it.
- **Fix:** A list looks again at the last 16 tags that it would leave out.
- **Cost:** Up to 16 `HEAD` requests to upstream for a list.
- **Test:** tests/images/test_pull_through.py::test_a_fix_that_takes_a_revoked_tag_upstream_is_listed
- **Attempt to break:** None yet.
