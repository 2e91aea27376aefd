# file-cut-gzip-put-publishes-its-head

- **Found by:** an independent tester
- **How it showed:** A gzip-encoded body that was cut short published half a file.
- **Cause:** aiohttp does not check that the stream has ended.
- **Fix:** An upload with a `Content-Encoding` gets 415.
- **Cost:** Whole compressed bodies are refused too.
- **Test:** tests/generic/test_plain_files.py::test_only_a_whole_body_is_published
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
