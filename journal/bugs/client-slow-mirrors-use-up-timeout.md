# client-slow-mirrors-use-up-timeout

- **Found by:** a review of the journal
- **How it showed:** Behind 119 mirrors that each sent 8 kB a second without end, a fetch did not reach the good one in 100 s.
- **Cause:** Such a stream counts as progress, which puts off asking the others.
- **Fix:** None yet. It is [open](../open/client-slow-mirrors-use-up-timeout.md).
- **Test:** tests/known_bugs/test_remainders_limits.py::test_mirrors_that_send_endless_answers_slowly_hide_no_good_one, which is expected to fail
