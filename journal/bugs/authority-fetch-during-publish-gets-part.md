# authority-fetch-during-publish-gets-part

- **Found by:** an independent tester
- **How it showed:** `keel fetch` of a version of 15,000 files exited 0 with 2,000 or 4,000 of them, while one call was publishing it.
- **Cause:** A publish of over 2,000 files is saved in parts, and nothing told a reader that more would follow.
- **Fix:** A part that adds to a version of which more files are to come marks its leaf as `unfinished`, and the part with its last file clears that. The leaf is in every proof of the version, so no install needs another key. A client that wants the whole version waits for as long as files keep coming, and exits 6 after a timeout without any. It keeps no fact of such a proof. Single files, listings and verdicts ignore the mark. Hiding the entries was not built: uncovering 200,000 of them takes several versions too.
- **Cost:** It applies once the catalog is at format 5. One more leaf for each version that spans two parts. A version to which a long publish adds files cannot be fetched whole during an outage that interrupts it. Earlier clients ignore the mark.
- **Test:** `tests/cluster/test_long_publishes.py`, and `tests/authority/test_whole_publishes.py::test_a_version_is_marked_for_as_long_as_it_has_only_a_part`
- **Attempt to break:** An independent tester upgraded a cluster from 666948e4 and killed the command and the leader during a publish of 9,000 files, and a fetch got all. While one replica still ran 666948e4, a fetch got 4,000 of 5,000, since no mark is written before format 5.
