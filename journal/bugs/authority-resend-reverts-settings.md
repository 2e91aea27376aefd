# authority-resend-reverts-settings

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `resend` from a backed-up folder undid three later changes, with exit 0.
- **Cause:** It sent every setting without looking.
- **Fix:** Settings have dates, and it overwrites only earlier ones. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_resend_from_an_older_folder_keeps_later_settings`
- **Cost:** `resend` needs an upgraded leader, and does not overwrite one value saved by 0.3.0 with another
- **Attempt to break it:** An independent tester read the change, and ran other commands from an old copy of the folder. That found [authority-old-folder-undoes-later-lists](authority-old-folder-undoes-later-lists.md).
