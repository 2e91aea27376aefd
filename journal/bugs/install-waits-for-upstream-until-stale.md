# install-waits-for-upstream-until-stale

- **Found by:** an independent tester.
- **How it showed:** In an outage of the authority, an install beside an unlisted package waited 10 s for its listing, and then exited 4.
- **Cause:** The wait, which came with the fix of `install-verifies-beside-importable-revoked`, could outlast the beat.
- **Fix:** It takes at most half of the time that the beat has left.
- **Cost:** With a short `max-age`, a slow upstream leaves a package judged by name sooner.
- **Test:** tests/install/test_listing_what_stays.py::test_it_gives_up_while_the_beat_is_still_fresh_and_names_the_package
