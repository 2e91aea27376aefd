# check-admits-what-it-compares

- **Found by:** an outside check, `stop-feed-misses-public-namesake`
- **How it showed:** To verify an installed package, `keel check` and `keel install` had upstream's file of that name and version admitted, also when it then differed. The team could no longer publish that name.
- **Cause:** Only admitted bytes could be compared, and a request had one condition for all its files.
- **Fix:** Each file of a request has [its own condition](../comparing-without-admitting.md#a-condition-for-each-file), here the hashes of the installed files.
- **Test:** tests/intake/test_conditions.py::test_a_check_admits_only_what_is_installed
- **Cost:** At its first check, intake downloads an installed npm package twice. A mirror or an intake node of 0.6.0 drops the conditions, and admits as before.
