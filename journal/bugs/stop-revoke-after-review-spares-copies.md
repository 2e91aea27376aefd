# stop-revoke-after-review-spares-copies

Open.

- **Found by:** an independent tester of the core, by reading; reproduced on a real cluster
- **How it showed:** An upstream's file had the bytes of one that is published here. `keel review --revoke` revoked it and spared the copy, as documented. A person's `keel revoke` of the same version then exited 0, and named no copy, which still installed. Without the review it revoked both. Intake's alert names the copy, and the `keel revoke sha256:` that stops it.
- **Cause:** The review spares the copy by marking the revoked file `shared`, and that mark is for good. A [late digest](../stopping-bytes-by-a-late-digest.md) leaves the same mark; there the copy was held, as documented.
- **Attempt:** A person's revocation gave the file its ecosystem's role back. That revoked the copy after a review. But after a late digest, the very same `keel revoke --yes`, run again, erased the held copy, which nobody had been shown. A write that is sent again would do that too, so it was undone. A fix has to tell a new decision from a repeated one, and the entry does not record who revoked it or when.
- **Test:** `tests/known_bugs/test_stops.py::test_a_persons_revocation_reaches_the_copy_that_a_review_has_spared`
