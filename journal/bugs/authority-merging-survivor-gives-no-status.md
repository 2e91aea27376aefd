# authority-merging-survivor-gives-no-status

- **Found by:** an independent tester
- **How it showed:** A survivor that led the merge answered `/v1/status` with 500.
- **Cause:** It was among those that it waited for, and has no link to itself.
- **Fix:** `Links.describe` takes its own number too.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_waiting.py
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
