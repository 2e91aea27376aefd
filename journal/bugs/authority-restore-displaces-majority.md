# authority-restore-displaces-majority

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After a reboot and a restore onto one replica, the two intact ones gave up a confirmed
  revocation and a publish.
- **Cause:** With no trusted disk the longest log wins, and a restore's always is.
- **Fix:** A replica takes no catalog that lacks one of its keys, and raises the alarm
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_restore_does_not_displace_a_rebooted_majority
- **Cost:** Signing stops until `keel repair`. A bulk load takes one more pass, not measured.
- **Attempt to break it:** An independent tester restored beside one replica that had a later publish. That
  raised the alarm, and a repair kept the file. The other two signed for a moment before the alarm.
