# mirror-zeroed-block-is-served-again

- **Found by:** an independent tester of the mirrors
- **How it showed:** After a block with a frame's header went to zeros, a popular file was refused until the scrub got there.
- **Cause:** The client asked for a recheck after a wrong hash or proof, but not after a frame that it could not parse.
- **Fix:** Any bad answer from a mirror makes the batch's next request ask for a recheck. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/mirror/test_faults.py::test_a_hot_file_whose_header_is_zeroed_is_repaired`
- **Cost:** More answers lead to a recheck, which a mirror already limits for each file. Clients of 0.3.0 still do not ask.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
