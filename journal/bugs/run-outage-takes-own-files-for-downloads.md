# run-outage-takes-own-files-for-downloads

- **Found by:** an independent tester
- **How it showed:** In an outage, a shell was denied its own file, which had the same bytes as an answer to curl. So was a script that was written beside a running curl.
- **Cause:** A download is known by its digest, or by its folder and time.
- **Fix:** None yet. It is [open](../open/run-outage-takes-own-files-for-downloads.md).
- **Test:** tests/known_bugs/test_remainders_outages.py::test_a_commands_own_file_is_read_although_an_answer_had_the_same_bytes, which is expected to fail
