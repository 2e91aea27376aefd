# time-corrected-clocks-halt-a-majority

- **Found by:** an independent tester
- **How it showed:** With one of five replicas down, NTP stepped the other four clocks forward by 2 s. All four waited for the fifth, and installs were refused until `keel vouch`.
- **Cause:** Two wall clocks that had gained on a replica's timer counted as missed time, although the peer's timer had not gained.
- **Fix:** See [stepped clocks](../stepped-clocks.md).
- **Test:** tests/consensus/test_missed_time.py::test_clocks_that_are_all_put_right_are_no_missed_time, and three mutants
- **Cost:** None known.
