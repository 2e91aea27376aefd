# intake-no-proxy-ignores-ranges-and-wildcards

- **Found by:** an independent tester
- **How it showed:** Intake asked an internal upstream through the outward proxy, although `NO_PROXY` had `*.corp.test` or its range of addresses.
- **Cause:** Three places used urllib's matcher.
- **Fix:** All use the one of `keel run`. Intake also sends a proxy's password as UTF-8, as machines do.
- **Test:** tests/intake/test_requests.py::test_no_proxy_counts_as_users_write_it
