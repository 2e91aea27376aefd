# mirror-trickling-peer-holds-catalog-copy

- **Found by:** an independent tester of the fixes to the core, from a lead
- **How it showed:** By reading: a source that sent 16 kB every 20 s kept a new mirror's copy of the catalog for 30 minutes, while others were well.
- **Cause:** One copy runs at a time, and only silence ended it.
- **Fix:** A copy that trickles gives way, twice at most ([what a mirror spends](../what-a-mirror-spends.md#a-copy-that-trickles)).
- **Test:** tests/mirror/test_slow_feed.py::test_two_copies_of_the_catalog_that_trickle_give_way_and_the_third_ends. It was not run without the fix.
- **Cost:** Behind a link of under 128 kB/s, a copy of over 20 s takes about 40 s longer.
- **Attempt to break it:** An independent tester started an empty mirror with unchanged settings. With its peer at 2 kB/s it left that after 25 s, and copied from the replica. With both at 15 kB/s it gave two copies up after 20 s each, and finished the third. Nothing was found. Its test fails without the fix, and passed three times on busy cores.
