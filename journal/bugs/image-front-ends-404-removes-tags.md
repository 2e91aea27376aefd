# image-front-ends-404-removes-tags

- **Found by:** an independent tester
- **How it showed:** While a proxy answered 404 for every path, one pull removed a tag for the fleet.
- **Cause:** Any 404 was believed.
- **Fix:** It counts only if `/v2/` is there. A stop of a removed tag means its last image.
- **Cost:** One more request for each 404.
- **Test:** tests/images/test_pull_through.py::test_a_404_for_every_path_removes_no_tag
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
