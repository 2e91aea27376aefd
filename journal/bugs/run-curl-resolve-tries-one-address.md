# run-curl-resolve-tries-one-address

- **Found by:** an independent tester of the fixes to `keel run` and `keel setup`
- **How it showed:** `curl --resolve HOST:PORT:A,B` failed under keel while A refused connections.
- **Cause:** The agent took only the first address.
- **Fix:** It tries each in turn.
- **Test:** tests/installers/test_passing_on.py::test_curls_own_answer_for_a_name_is_followed
- **Cost:** An address that does not answer at all is given the kernel's whole timeout before the next.
- **Attempt to break it:** Ran lists with an IPv6 address first, with the open address first or last, and with none open. Each ended as without keel, except that the last gives 56 for 7, as for any closed port. Its test fails without the fix.
