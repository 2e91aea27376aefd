# access-intake-change-forgets-withdrawal

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A change of intake's settings made the folder forget a withdrawal.
- **Cause:** It wrote back the record that `keel up` had read at its start.
- **Fix:** The record is read under the lock. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_a_change_that_began_earlier_keeps_a_withdrawal`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
