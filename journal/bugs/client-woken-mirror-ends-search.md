# client-woken-mirror-ends-search

- **Found by:** an independent tester of the fixes to the core, from a lead
- **How it showed:** A fetch had waited 5 s for its only mirror, which was paused for longer than `max-age`. It was refused as stale as the mirror woke, with 25 s of its timeout left: 6 of 6 times on a machine that had fetched before.
- **Cause:** A search gives up after 3 s if all mirrors have answered and none has a usable beat. Those 3 s were spent before the mirror's first answer, which it gave before it had a new beat.
- **Fix:** A search also lasts 2 s beyond the latest first answer of any mirror, and that answer makes it ask for hints as often as at its start. The same 6 fetches now succeed. Waiting out the whole timeout was not built: in an outage every refusal would cost ten times as much.
- **Test:** tests/client/test_slow_sources.py::test_a_mirror_that_has_just_woken_gets_time_for_a_new_beat, on simulated time
- **Cost:** Where a mirror first answers late, a refusal comes up to 2 s later. A mirror that needs longer than that to catch up is still given up.
- **Attempt to break it:** An independent tester woke a paused mirror 5 s and 12 s into a fetch, which succeeded 0.6 s later. With the authority down, a refusal took 3.4 s. The 14 cases of `test_the_one_good_mirror_of_120_is_found` passed three times on busy cores, and the slowest two took no less time without the fix. Nothing was found. Its test fails without the fix, and passed three times on busy cores.
