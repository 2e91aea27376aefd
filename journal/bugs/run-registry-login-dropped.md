# run-registry-login-dropped
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** npm, pnpm 10 and Yarn 1 could not install from a registry that needs a token.
- **Cause:** the preloaded script removed `Authorization` from each request, so the agent asked that registry without it.
- **Fix:** the header stays. The installer sets it for that address, and the agent sends it nowhere else.
- **Test:** tests/intake/test_other_indexes.py::test_npms_login_reaches_the_registry_that_it_is_for
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
