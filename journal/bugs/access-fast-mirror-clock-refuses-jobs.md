# access-fast-mirror-clock-refuses-jobs

- **Found by:** an independent tester
- **How it showed:** A mirror whose clock was 20 minutes fast refused identities and tokens that had 15 minutes left.
- **Cause:** It took the later of its wall clock and the beat's date, even when it had the signed time.
- **Fix:** `SignedCatalog.now` is never later than the signed bound on the time, and tokens and identities both go by it.
- **Cost:** None known; not measured.
- **Test:** `tests/cluster/test_token_words.py::test_a_mirrors_fast_clock_ends_no_token_early`
- **Attempt to break:** An independent tester tried it, and it held.
