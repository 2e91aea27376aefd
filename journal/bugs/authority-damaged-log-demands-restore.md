# authority-damaged-log-demands-restore

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A lone replica with a damaged log asked for a backup, though `keel repair` would have
  lost nothing.
- **Cause:** The messages named the wrong remedy.
- **Fix:** They name `keel repair` first ([design](../never-lose-by-recovering.md)).
- **Test:** tests/consensus/test_store.py and test_driver.py match the message; not seen to fail
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
