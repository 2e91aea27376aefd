# authority-third-restore-takes-versions-back

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After two restores in quick succession, a third with no mirror left took the versions back by a
  million, and used machines refused every install.
- **Cause:** A restore starts at its date in milliseconds, or a margin above the newest version if that is more. The
  margin was worth 1,000 s, so quick restores ran ahead of the clock, which is all that a restore without catalogs can
  go by.
- **Fix:** A millisecond is now 16 versions and the margin 160,000, which is 10 s, and a restore waits for the clock to
  pass it. Dropping the margin was considered: a client that has seen a fork waits for such a jump, and ordinary writes
  would soon have made it. That client's bound grows with the same factor, so from 31 s after a restore it is further
  off than it was. Versions are limited to 2**46, which allows no larger factor.
- **Test:** tests/cluster/test_restores.py::test_versions_rise_through_restores_in_quick_succession
- **Cost:** A restore or repair within 10 s of another waits for up to 10 s. Versions after a restore have 14 digits.
- **Attempt to break it:** An independent tester read the bound of a fork, and restored twice in a row with clients of
  0.3.0 and of this code, which went on installing.
