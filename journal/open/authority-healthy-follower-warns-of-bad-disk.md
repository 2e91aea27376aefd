# authority-healthy-follower-warns-of-bad-disk

- **Found by:** an independent tester
- **How it shows:** A follower that was not among a publish's majority warns of a bad disk while it fetches the files.
- **Why it is open:** No fix has been tried. `BlobInventory._check` counts new blobs as missing before its first try. They should be kept apart until a fetch has failed or stalled, and still hold `whole` back.
- **Test:** `tests/known_bugs/test_nodes_open.py`
