# site-slow-peer-times-out-installer

- **Found by:** an independent tester.
- **How it showed:** Beside a peer that uploaded 1 MiB/s, pip got no byte of a large wheel for over 15 s, and failed.
- **Cause:** Chunks were picked at random among the next 32, while only the next in order can be passed on.
- **Fix:** Once the first missing chunk has been so for a second, it is picked first.
- **Cost:** Slow swarms spread their chunks less evenly. Not measured.
- **Test:** tests/client/test_picker.py::test_a_slow_peer_does_not_keep_a_reader_waiting_for_the_next_chunk
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
