# store-maintenance-page-kills-the-leaders

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A web page with status 200, or a HEAD without Content-Length, ended 2 of 3 replicas.
- **Cause:** Fields of an answer were read outside the code that turns errors into a store's failure.
- **Fix:** Every answer is converted to a typed structure inside that code. [A store's answers](../a-stores-answers.md).
- **Test:** tests/origin/test_answers.py::test_a_replica_outlasts_a_stores_maintenance_and_catches_up, and
  ::test_a_size_that_cannot_be_read_fails_the_request
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
