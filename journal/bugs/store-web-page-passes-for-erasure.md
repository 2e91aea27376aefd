# store-web-page-passes-for-erasure

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** Behind a maintenance page, a store kept revoked bytes while `keel status --strict` called it up to
  date.
- **Cause:** Any 200 passed for a listing, for "no versions" and for a finished delete.
- **Fix:** Each answer must have what S3's answer to that call has. [A store's answers](../a-stores-answers.md).
- **Test:** tests/origin/test_answers.py::test_an_answer_that_is_not_s3s_fails_the_call_at_once
- **Cost:** A store that answers a delete with 200 instead of 204 is reported as not erasing.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
