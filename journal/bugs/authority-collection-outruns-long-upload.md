# authority-collection-outruns-long-upload

- **Found by:** an independent tester, by reading
- **Cause:** A publish whose upload took several hours had its first files collected while the last were sent.
- **Fix:** A preview claims the blobs that it names, and the writer sends one every five `max-age` while it uploads. A leader of 0.5.0 answers it and claims nothing.
- **Test:** `tests/origin/test_long_uploads.py`. It replaces the open bug's test, which with a fix only waited for 100 s. A stray upload now shows when a collection has happened.
