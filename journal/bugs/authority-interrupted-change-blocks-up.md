# authority-interrupted-change-blocks-up

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After a change was tried on a stopped cluster, neither `keel up` nor `resume` could succeed.
- **Cause:** `keel up` went by the unsent change.
- **Fix:** It goes by the confirmed record. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_up_and_resume_finish_an_interrupted_withdrawal`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
