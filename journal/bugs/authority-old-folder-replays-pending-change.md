# authority-old-folder-replays-pending-change

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A backup of the folder with a pending change undid later sign-in rules.
- **Cause:** An interrupted change was sent without comparing its date with the catalog's.
- **Fix:** It is dropped, with exit 1, if the catalog's setting is later. One that 0.3.0 saved has no date, and is still overwritten.
- **Test:** `tests/cluster/test_older_folder.py::test_its_interrupted_change_undoes_no_later_one`. The tester's script failed before the fix; this test was not run without it.
- **Cost:** One more request when such a change is resumed.
- **Attempt to break it:** An independent tester tried other pending changes, and found
  access-old-folder-revives-removed-webhook.
