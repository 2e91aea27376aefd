# ci-two-intake-tests-race

- **Found by:** CI, on a commit that had passed the whole suite once before
- **How it showed:** `test_a_version_is_held_while_either_of_two_feeds_names_it` saw version 9 of the catalog for 8, and `test_rounds_begin_after_their_callers_came_and_never_overlap` ended in its own `LookupError`.
- **Cause:** Both tests were wrong. The first noted the catalog's version as soon as both releases were held, to show that a restart writes nothing. But intake holds the digest of each unadmitted file by a write of its own, up to a second later. A log of the leader's changes showed that; my first guesses, a second write of the hold and the leader's own bookkeeping, were wrong. The second test ended with a call that was to do no work. If all callers of the last round had given up before it began, that call joined it and got its error, as it should. The test also drew its random numbers inside concurrent tasks, so a seed fixed nothing.
- **Fix:** The first test waits until both digests are held. The second draws everything beforehand and accepts either outcome of that last round. Each keeps all its assertions, and has one more.
- **Cost:** None.
- **Test:** those two, in `tests/intake`.
- **Attempt to break:** None yet.
