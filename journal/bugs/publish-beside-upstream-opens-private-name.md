# publish-beside-upstream-opens-private-name

- **Found by:** an independent tester
- **How it showed:** `keel publish --beside-upstream` of a folder gave an established private name to upstream, even if the publish was then rejected.
- **Cause:** The option gave back every internal project first. An import did too.
- **Fix:** Only `keel give-back` gives a name back. A publish is also rejected if it has builds of one project, and only ordinary versions of a new other one.
- **Test:** tests/intake/test_own_builds.py::test_only_give_back_opens_a_private_name
