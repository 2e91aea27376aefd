# authority-resume-leaves-token-valid

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `keel admin resume` called the withdrawal of `admin` or `client` saved, and the old token still worked.
- **Cause:** It was two changes, of which one was recorded.
- **Fix:** Ending any change withdraws the tokens that have been replaced. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_up_and_resume_finish_an_interrupted_withdrawal`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
