# authority-up-waits-in-silence-under-alarm
- **Found by:** an independent tester of the fixes to the proxy.
- **How it showed:** with the only replica on an older disk, `keel up` printed nothing for two minutes, although the replica had raised
  its alarm at once.
- **Cause:** such a replica used to serve with a warning. Now that it stops signing, `keel up` waited for it until its timeout.
- **Fix:** the wait ends with the alarm's text once every replica has one. One replica's is no reason to stop, since it ends when
  that replica follows a repaired one.
- **Test:** `tests/cluster/test_restarts.py::test_keel_up_names_an_alarm_that_only_a_repair_can_end`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester ran `keel up` with a lone replica on an older disk. It named the alarm in a second, and worked after
  `keel repair`. Several replicas were not tried.
