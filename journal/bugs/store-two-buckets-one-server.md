# store-two-buckets-one-server

- **Found by:** an independent tester
- **How it showed:** Two buckets at one URL passed for two regions, so losing that server lost the file.
- **Cause:** The regions' labels were believed.
- **Fix:** They count as one, with a warning, unless both have `many-regions`.
- **Cost:** Whoever uses one address for several regions must set that.
- **Test:** tests/origin/test_one_server.py
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
