# store-old-folder-drops-stores-while-replicas-are-down

- **Found by:** an independent tester of the core
- **How it showed:** With all replicas down, `keel admin set-stores` in an older copy of the folder exited 0 and left out the stores that had the files.
- **Cause:** Silence was taken for a cluster that had never run, so only the folder's record was asked.
- **Fix:** It takes a majority of the replicas, or `--replicas-down`. For a cluster of `keel up`, the stores in the replicas' own `node.toml` files count
  ([design](../the-operators-folder.md#dropping-a-store)).
- **Test:** tests/origin/test_operating.py::test_an_older_folder_drops_no_stores_while_the_replicas_are_down
- **Cost:** Between `keel deploy` and the first start, `set-stores` needs that option.
- **Attempt to break it:** Another tester ran `set-stores` against three replicas. An older copy dropped no store with one down, with two down, or with two down and `--replicas-down`. The newest copy added a store with one down, and with all down and the option.
  A stopped cluster of `keel up` took more stores by either command. The test fails without the fix. Nothing was found.
