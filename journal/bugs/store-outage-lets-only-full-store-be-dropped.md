# store-outage-lets-only-full-store-be-dropped

- **Found by:** an independent tester
- **How it showed:** While the only full store had an outage, `set-stores` dropped it with exit 0, and the store that stayed had 0 of 10 files.
- **Cause:** The leader called a store filled if only another's outage kept files from it, so that a dead store could be replaced.
- **Fix:** The leader also says how many blobs those are. While there are any, a store that does not work is dropped only with `--give-up-files`, and the folder notes no store as filled.
- **Cost:** One more option. It is also needed to drop a dead store while files are lost for another reason. A leader of an earlier release gives no count.
- **Test:** `tests/origin/test_dropping_stores.py`
- **Attempt to break:** An independent tester dropped the only full store just after its outage, while a third store was down. The store that stayed had every file.
