# intake-half-copied-sdist-stays-for-good

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** An sdist that was fetched while it was being copied was admitted, for good.
- **Cause:** Without a hash, only its first header was looked at.
- **Fix:** It is read to its end. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_restarts.py::test_an_sdist_without_a_hash_is_admitted_only_whole
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
