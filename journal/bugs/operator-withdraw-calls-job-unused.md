# operator-withdraw-calls-job-unused

- **Found by:** an independent tester
- **How it showed:** `keel token withdraw job:SUBJECT` said that 0 machines had fetched with a job that `keel who` named.
- **Cause:** Mirrors count all reading jobs under one name, and the missing name was taken for 0.
- **Fix:** For a job it says that downloads are not counted, and that its identity can still read.
- **Cost:** None known; not measured.
- **Test:** `tests/cluster/test_token_words.py::test_a_job_is_not_called_unused`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
