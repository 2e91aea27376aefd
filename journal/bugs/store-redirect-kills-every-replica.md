# store-redirect-kills-every-replica

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** One of two stores answered 302, and 3 of 3 replicas ended.
- **Cause:** botocore asks for the bucket's region after a redirect, and again after that one's. The RecursionError was
  on no list of expected errors, and all chores share one task group.
- **Fix:** A redirect fails its request before botocore sees it. Any other exception of a request is a store's failure,
  and a failed chore starts again. [A store's answers](../a-stores-answers.md).
- **Test:** tests/origin/test_answers.py::test_a_replica_outlasts_a_stores_maintenance_and_catches_up, and
  ::test_an_answer_that_is_not_s3s_fails_the_call_at_once
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
