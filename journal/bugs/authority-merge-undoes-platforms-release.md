# authority-merge-undoes-platforms-release

- **Found by:** an independent tester
- **How it showed:** A late merge brought an image's hold and the later release of one platform, and that platform was held.
- **Cause:** The merge dates the index's hold anew, which put it after the release.
- **Fix:** At its end, the merge repeats the release of each platform that is free in the other history. It does not if this history has a hold on that index which the other has not seen.
- **Cost:** One more read of the entries of images; not measured.
- **Test:** `tests/images/test_merged_indexes.py::test_a_platforms_release_ends_only_the_hold_that_it_has_seen`
- **Attempt to break:** An independent tester took 135 random histories of holds, releases and revocations of indexes and platforms through a restore and a late merge. None changed its outcome, and holds placed after the restore stayed.
