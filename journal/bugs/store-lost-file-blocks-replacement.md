# store-lost-file-blocks-replacement

- **Found by:** an independent tester
- **How it showed:** While a restore had lost one file, the stores were never up to date, and none could be dropped.
- **Cause:** The audit counted that file as missing from each store for good.
- **Fix:** A file that is marked as lost, and that no store gives while all of them work, is not waited for.
- **Cost:** None.
- **Test:** tests/origin/test_lost_files.py
- **Attempt to break:** None yet.
