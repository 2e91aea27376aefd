# authority-collection-outruns-long-upload

- **Found by:** an independent tester, by reading
- **How it shows:** A publish whose upload takes several hours is rejected after five rounds: its first files are collected while the last are sent. It was shown with a faster collector. Nothing confirmed is lost.
- **Why it is open:** No fix has been built. The writer would have to renew its claim on what it has sent.
- **Test:** `tests/known_bugs/test_core.py`
