# authority-beats-use-up-reserve

- **Found by:** an independent tester
- **How it showed:** On a full disk, beats alone used up the room for revocations, in 140 s at a max-age of 10 s.
- **Cause:** Only SQLite's journal had room set aside, 2 MiB at first. SQLite reuses it only after 4 MB, and then needs the main file to grow.
- **Fix:** The journal is reused after 200 pages, and the main file gets 768 KiB of free pages at a start. We first set blocks aside past its end, but each checkpoint freed them. On tmpfs, a failed attempt to add room also freed what was there, so new blocks are asked for by themselves.
- **Cost:** Five times as many checkpoints, each smaller; not measured.
- **Test:** `tests/faults/test_full_log.py::test_beats_do_not_use_up_the_room`
- **Attempt to break:** An independent tester found `authority-publishes-use-up-logs-room`.
