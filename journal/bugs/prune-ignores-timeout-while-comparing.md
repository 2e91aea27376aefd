# prune-ignores-timeout-while-comparing

- **Found by:** an independent tester of the fixes
- **How it showed:** `keel prune --timeout 3` took 82 s while upstream sent no bytes.
- **Cause:** It asked again for as long as intake was comparing.
- **Fix:** Intake says whether bytes have come. After the timeout without any, the copies are spared.
- **Test:** tests/deleting/test_prune.py::test_use_while_upstream_is_asked_counts_and_a_silent_one_is_given_up takes that path, and does not time it
