# access-silent-provider-stops-other-sign-ins

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** While 100 jobs waited for a silent issuer, a person's sign-in with another took 28 s.
- **Cause:** All issuers shared a replica's 64 places.
- **Fix:** Each issuer has its own. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/signin/test_rules.py::test_those_who_wait_for_one_issuer_take_no_place_of_anothers` (not seen to fail without the fix, since it calls code that the fix added)
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
