# time-restored-vm-believes-cut-off-mirror

- **Found by:** an independent tester
- **How it showed:** A machine restored with its memory fetched a long revoked file through a cut-off mirror that had been restarted or paused.
- **Cause:** The mirror dated its answers as if its newest beat had been new when it arrived.
- **Fix:** A mirror dates its answers by a bound from a signed answer to its own nonce. Its marker carries the bound across a restart. Without one it sends a
  date by which no beat is fresh, so clients of the last release refuse too. An answer with no date at all, as from a mirror of 0.4.0, still counts, or a
  rolling upgrade would refuse installs in an outage.
- **Cost:** An idle mirror with no signers asks the replicas the time every ten minutes.
- **Test:** tests/faults/test_restored_machines.py::test_a_cut_off_mirror_that_restarted_does_not_take_its_beat_for_new
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
