# golang-file-proxy-builds-revoked-digest

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** A zip in a `file:` proxy that was revoked by its digest built every time.
- **Cause:** Modules were judged by name alone before Go read that folder.
- **Fix:** The agent hashes the folder's file before it sends Go there. See [the design](../builds-that-escape.md).
- **Test:** tests/golang/test_go_command.py::test_a_zip_in_a_file_proxy_is_stopped_by_its_digest.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
