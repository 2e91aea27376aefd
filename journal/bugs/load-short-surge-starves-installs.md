# load-short-surge-starves-installs

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After 12 s at three times their capacity, two mirrors left 9% and 24% of valid installs to time out, with a backlog of only 21 s.
- **Cause:** Mirrors took the newest caller first, and retries last, so the earliest of a backlog were passed over until they gave up.
- **Fix:** Whoever has waited long goes in order of age, with at least every second turn, and a retry keeps its place. See [serving the overdue](../serving-the-overdue.md).
- **Test:** tests/node/test_acceptor.py::test_those_who_have_waited_long_go_in_order_of_age, tests/mirror/test_admission.py::test_retries_go_in_order_of_age_and_share_the_turns_with_newcomers and tests/client/test_slow_sources.py::test_a_retry_keeps_its_place_in_a_mirrors_queue_and_a_hedge_stays_behind. They need names that the fix adds, so only the benchmark was seen to fail without it.
- **Cost:** New installs are slower while a backlog lasts. One more header, and two more names in ALPN, which 0.3.0 ignores.
- **Attempt to break it:** An independent tester ran a surge of 50 s, and an outage of 110 s with 36 and 60 mirrors, against the earlier code, and this client and 0.3.0's against both releases' mirrors, paused for up to 23 s, with and without TLS. Only the same commit's [change to the timeout](client-overloaded-process-never-times-out.md) was at fault.
