# file-put-ignores-stated-checksum

- **Found by:** an independent tester
- **How it showed:** A body was published against its stated checksum, and a deployment by checksum published an empty file.
- **Cause:** Nothing read those headers.
- **Fix:** Every stated checksum is compared first. `X-Checksum-Deploy` gets 404, after which tools send the bytes.
- **Cost:** not measured
- **Test:** tests/generic/test_plain_files.py::test_only_a_whole_body_is_published
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
