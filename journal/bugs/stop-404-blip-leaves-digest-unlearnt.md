# stop-404-blip-leaves-digest-unlearnt

- **Found by:** an independent tester of intake
- **How it showed:** Upstream answered 404 for 3 s as an npm version was revoked. Its bytes went on installing under
  another name.
- **Cause:** A 404 counted as the end of the search for its digest.
- **Fix:** The search ends only with the digest ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_slow_items.py::test_a_digest_is_learned_after_upstream_has_denied_the_project
- **Cost:** A project that is gone for good is asked for once a minute, and one that lacks the file once an hour.
- **Attempt to break it:** an independent tester only ran the bug's script again, which passed.
