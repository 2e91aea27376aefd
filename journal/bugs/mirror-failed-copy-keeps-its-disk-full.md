# mirror-failed-copy-keeps-its-disk-full

- **Found by:** an independent tester
- **How it showed:** A mirror's disk filled while it copied the catalog. Half-made copies then kept it full, also after room was made and after a restart.
- **Cause:** Closing a spill file raised on the full disk, before the copy was removed. Only a copy that succeeded removed others.
- **Fix:** That error is ignored, and each copy first removes the generations that are not in use.
- **Test:** tests/catalog/test_failed_copies.py
- **Cost:** None known.
