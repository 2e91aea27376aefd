# image-slow-first-layer-sends-no-header

- **Found by:** an independent tester
- **How it showed:** containerd 2.3 gave up on a layer that took intake over 30 s to fetch.
- **Cause:** The answer's status waited for the whole layer.
- **Fix:** After 20 s the status goes ahead, and the verified bytes follow. Fetching layers with their manifest would only have moved the start by a moment.
- **Cost:** A failure or a stop after those 20 s cuts the connection, and the runtime learns the reason at its next try.
- **Test:** tests/images/test_first_pulls.py::test_a_slow_layer_is_answered_before_it_has_come
