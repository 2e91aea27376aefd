# run-refused-plain-download-is-retried

- **Found by:** an independent tester.
- **How it showed:** wget asked 20 times for revoked bytes over plain HTTP, for over two minutes.
- **Cause:** The head of the answer had gone out before the verdict, so the proxy could only reset the connection.
- **Fix:** The head waits with the body, and a refusal is a 403. That promises one byte and sends none: with a whole answer, `curl -o` without `-f` would exit 0, and `curl | sh` would run its text.
  The head still goes first if its type is one of data, or if the body takes over 0.25 s to begin, since a server may wait for the program to act on it. Such an answer ends in a reset as before, and so does long text without `#!`.
- **Tests:** `test_a_plain_download_is_refused_in_a_way_that_no_program_tries_again` in tests/installers/test_other_sites.py, and the one about a server that waits.
