# policy-refuses-javas-dual-licence

- **Found by:** an independent tester
- **How it showed:** With GPL-2.0-only denied, a POM with `CDDL + GPLv2 with classpath exception` was refused.
- **Cause:** `_TERMS` takes ` + ` for "and".
- **Fix:** None yet. It is [open](../open/policy-refuses-javas-dual-licence.md).
- **Test:** tests/known_bugs/test_remainders_stops.py::test_cddl_plus_gpl_is_a_choice, which is expected to fail
