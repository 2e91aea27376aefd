# policy-no-gate-fails-work-beside-installed-package

- **Found by:** an independent tester
- **How it showed:** `keel run --no-gate -- npm install other` exited 3, and named a package that had been installed before the policy.
- **Cause:** `require_clear` goes by the date of the whole tree, which any neighbour renews.
- **Fix:** None yet. It is [open](../open/policy-no-gate-fails-work-beside-installed-package.md).
- **Test:** tests/known_bugs/test_remainders_stops.py::test_without_a_gate_a_package_installs_beside_one_that_was_denied_later, which is expected to fail
