# file-form-upload-keeps-its-envelope

- **Found by:** an independent tester
- **How it showed:** A multipart PUT was published with its wrapping.
- **Cause:** Nothing read its type.
- **Fix:** It gets 415.
- **Cost:** not measured
- **Test:** tests/generic/test_plain_files.py::test_only_a_whole_body_is_published
- **Attempt to break:** An independent tester only read it.
