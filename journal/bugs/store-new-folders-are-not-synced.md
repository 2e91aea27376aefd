# store-new-folders-are-not-synced

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A replica's key, a confirmed publish, a backup and a client's state each lay in a folder whose own
  entry was never synced.
- **Cause:** Each caller made its own folders, and none synced their parents.
- **Fix:** `disk.make_folders` syncs each new folder's parent, and they all use it ([design](../durable-first.md)).
- **Test:** tests/blobs/test_folders_and_locks.py::test_every_new_folder_is_synced_in_its_parent. Whether it was seen to
  fail without the fix was not recorded.
- **Cost:** A sync for each new folder.
- **Attempt to break it:** An independent tester ran the original reproduction, which passes, and looked through the
  other places that make folders. Nothing was found.
