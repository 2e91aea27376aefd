# run-gate-forgets-stops

- **Found by:** an independent tester
- **How it showed:** A local wheel that the gate had denied for its digest ran once the mirrors were away.
- **Cause:** Only stops of releases were remembered, and none of digests.
- **Fix:** The machine has one synced table of the stops that it has met, by release and by digest.
- **Cost:** A synced file for each new stop; not measured.
- **Test:** tests/installers/test_ended_holds.py::test_a_stop_by_digest_is_still_known_without_fresh_metadata
- **Attempt to break:** An independent tester tried it, and it held.
