# file-resumed-put-publishes-its-tail

- **Found by:** an independent tester
- **How it showed:** `curl -C -T` got 200, and the file's tail took its version.
- **Cause:** Nothing read `Content-Range`.
- **Fix:** `machine/uploads.py` refuses every header that makes the body a part, for Maven's files and manifests too.
- **Cost:** not measured
- **Test:** tests/generic/test_plain_files.py::test_only_a_whole_body_is_published
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
