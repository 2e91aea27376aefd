# intake-older-withdrawal-ends-newer-hold

- **Found by:** an independent tester
- **How it showed:** After intake lost its folder, an older, withdrawn copy of a record ended the reinstated one's hold.
- **Cause:** A withdrawn record was replaced by an empty one, which had no date.
- **Fix:** It keeps its date.
- **Cost:** None known.
- **Test:** tests/intake/test_record_dates.py::test_nor_does_an_older_withdrawal
- **Attempt to break:** None yet.
