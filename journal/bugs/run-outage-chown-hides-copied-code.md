# run-outage-chown-hides-copied-code

- **Found by:** the author of the fix of [run-outage-chown-stops-installed-code](run-outage-chown-stops-installed-code.md)
- **How it showed:** In an outage, a revoked package ran after `cp -a` over an earlier version and `chown -R`. Without `chown` it was refused.
- **Cause:** `chown` overwrites the ctime, which was the only sign of the copy.
- **Fix:** None yet. It is [open](../open/run-outage-chown-hides-copied-code.md).
- **Test:** tests/known_bugs/test_remainders_outages.py::test_what_is_copied_over_a_package_does_not_run_after_chown, which is expected to fail
