# intake-404s-believed-after-witness

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** After a restart, an upstream that answered 404 for everything was believed, and a valid package
  exited 5.
- **Cause:** That it had ever shown a sign of life was kept in memory.
- **Fix:** The catalog notes it. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_restarts.py::test_an_upstream_that_has_lived_is_not_believed_when_it_denies_all
- **Cost:** Up to three writes for each upstream, once.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
