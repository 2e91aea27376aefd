# image-hold-in-outage-spares-platforms

- **Found by:** an independent tester
- **How it showed:** A hold of an unpulled index while upstream answered 503 exited 5, and never reached its platforms.
- **Cause:** The leader called an image unread only if it knew a part of it, so upstream's failure was dropped. A later pull had an index read only if its bytes were stopped, and not its name.
- **Fix:** A wholly unknown image is unread too, so the command exits 6. Pulls and intake share one test for "stopped and unread", by name or by bytes.
- **Cost:** A stop of an image that upstream lacks asks upstream twice; not measured.
- **Test:** tests/images/test_pull_through.py::test_a_hold_during_an_outage_says_so_and_covers_the_platforms_once_read
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
