# authority-missing-lasting-marker-is-silent

- **Found by:** an independent tester, by reading
- **How it showed:** A single replica whose lasting marker was missing or damaged started after a reboot without a word.
- **Cause:** Such a marker was read as one that shows nothing.
- **Fix:** It logs that it cannot tell whether its disk is an older one. It still starts: the same happens at every move to another machine. The marker stays unsynced, since the disk that goes back would have to be from the last seconds before a power cut.
- **Cost:** None.
- **Test:** `tests/consensus/test_store.py::test_a_lasting_marker_that_shows_nothing_is_reported`
- **Attempt to break:** An independent tester read the change and saw its test fail without it, and tried no other input.
