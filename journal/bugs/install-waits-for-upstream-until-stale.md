# install-waits-for-upstream-until-stale

- **Found by:** an independent tester.
- **How it showed:** In an outage of the authority, an install beside an unlisted package waited 10 s for its listing, and then exited 4.
- **Cause:** The wait, which came with the fix of `install-verifies-beside-importable-revoked`, could outlast the beat.
- **Fix:** The install no longer asks for that listing.
- **Cost:** [A part of that bug](../bugs/install-verifies-beside-importable-revoked.md) is open again.
- **Test:** tests/install/test_what_stays.py::test_an_unlisted_wheel_is_named_and_its_digest_counts_once_it_is_listed
- **Attempt to break:** An independent tester installed once beside an unlisted package with the authority paused. It exited 0 in 3 s.
