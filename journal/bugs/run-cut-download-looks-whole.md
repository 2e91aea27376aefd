# run-cut-download-looks-whole
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** curl exited 0 with half of an answer that its server had reset.
- **Cause:** `_copy` turned every error into an orderly end.
- **Fix:** a reset is passed on as a reset. See [the design](../passing-on-requests.md).
- **Test:** tests/installers/test_passing_on.py::test_an_answer_that_its_server_resets_is_not_taken_for_whole
- **Cost:** none known.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
