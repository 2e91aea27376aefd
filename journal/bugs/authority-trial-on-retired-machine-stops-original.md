# authority-trial-on-retired-machine-stops-original

- **Found by:** an independent tester
- **How it showed:** A trial restore at a replaced replica's old address made the original raise its alarm.
- **Cause:** The catalog's moves led from that address to the original's replica, which the copy's mirror then showed a beat.
- **Fix:** A restore whose replicas and mirrors share no address with the backup's cluster takes its members from `node.toml`, and drops the moves and the joined mirrors. It does that after the merge, so it loses no stop. Webhooks stay, since a real move would lose them unnoticed.
- **Cost:** After a real move of all nodes, joined mirrors must join again.
- **Test:** `tests/cluster/test_separate_restores.py`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
