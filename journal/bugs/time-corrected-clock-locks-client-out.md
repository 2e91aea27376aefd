# time-corrected-clock-locks-client-out

- **Found by:** an independent tester
- **How it showed:** After a fast clock was put right, a machine that had met a misdated beat at a cut-off mirror refused every install for good, once the mirrors lacked the records since its head.
- **Cause:** Such a beat looks like one of a second history, and after a lifetime only those records could tell the two apart.
- **Fix:** The leader lists the misdated beats in the catalog, and a client that no records have cleared proves that list. See [Beats that contradict each other](../contradicting-beats.md).
- **Cost:** The leader reads the dates in its log once a period. A correction adds a version with a setting of up to 90 KB. A client with an unsettled suspicion makes one more request with each try.
- **Test:** `tests/faults/test_client_clocks.py::test_a_misdated_beat_is_cleared_without_any_records`
- **Attempt to break:** An independent tester read the change and ran the original script, which passes, and tried no other input.
