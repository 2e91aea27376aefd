# authority-old-folder-undoes-later-lists

- **Found by:** an independent tester of the fixes to the operator's tools
- **How it showed:** `add-mirror` and `webhook add` from the folder's backup listed a removed mirror again, revived a removed webhook and dropped a later one.
- **Cause:** Each change wrote the folder's whole list.
- **Fix:** The change is applied to the catalog's list, once the leader is upgraded. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_a_change_from_an_older_folder_keeps_later_mirrors` and `::test_a_change_from_an_older_folder_keeps_later_webhooks`
- **Cost:** one more request to the leader for each such change; not measured
- **Attempt to break it:** An independent tester added and removed mirrors and ran `resend` from two copies of the folder in turn. No change was undone, and a taken name was refused. A taken URL was not: the list then had two mirrors at one address.
