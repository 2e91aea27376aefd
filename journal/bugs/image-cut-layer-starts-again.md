# image-cut-layer-starts-again

- **Found by:** an independent tester
- **How it showed:** A layer whose download kept being cut started at byte 0 four times, and failed.
- **Cause:** Intake never resumed.
- **Fix:** It asks for the rest, and a cut after progress counts as no failure.
- **Cost:** not measured
- **Test:** tests/images/test_pull_through.py::test_a_layer_that_keeps_being_cut_is_resumed
- **Attempt to break:** An independent tester only read it.
