# authority-large-files-sync-outlasts-timeout

- **Found by:** an independent tester
- **How it showed:** A file whose one sync took over 30 s could not be published.
- **Cause:** A replica synced an upload once, at its end, while the writer saw no progress.
- **Fix:** It syncs after each 16 MiB.
- **Cost:** Not measured.
- **Test:** tests/faults/test_hindered_writes.py::test_a_large_upload_is_synced_as_it_arrives
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
