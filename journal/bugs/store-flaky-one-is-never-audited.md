# store-flaky-one-is-never-audited

- **Found by:** a review of [the journal](../a-stores-answers.md)
- **It does not repeat.** Since that note was written, an audit goes on from the digest that it had reached.
- **Test:** tests/origin/test_listings.py::test_an_audit_goes_on_where_a_failure_has_ended_it
