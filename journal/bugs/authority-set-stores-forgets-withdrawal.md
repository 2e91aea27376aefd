# authority-set-stores-forgets-withdrawal

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `set-stores` made the folder forget a withdrawal that it had waited for.
- **Cause:** It read the record before it took the lock.
- **Fix:** The record is read under the lock. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_a_change_that_began_earlier_keeps_a_withdrawal`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
