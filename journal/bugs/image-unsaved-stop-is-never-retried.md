# image-unsaved-stop-is-never-retried

- **Found by:** an independent tester
- **How it showed:** After one ENOSPC, a revocation was never saved, and the image started in a later outage.
- **Cause:** The error was logged, and the digest counted as judged.
- **Fix:** The table keeps what the disk did not take, and tries again at every beat.
- **Cost:** not measured
- **Test:** tests/install/test_known_stops.py::test_what_the_disk_did_not_take_is_known_and_is_saved_later
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
