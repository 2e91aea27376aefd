# install-verifies-beside-importable-revoked

- **Found by:** an independent tester
- **How it showed:** `keel install -r` exited 0 while Python imported a revoked package that no requirement named.
- **Cause:** At first, only an environment's own site folders were read. After that was fixed, a wheel remained that the catalog had never listed and that was revoked only by its digest. Asking intake for it sent private names upstream, and was undone.
- **Fix:** Intake lists it [if upstream's list has that name](../unknown-origin.md#private-names), which shows it to be stopped, so it is [taken out](../taking-leftovers-out.md) or gives exit 3. Otherwise it is of unknown origin, which gives exit 5.
- **Cost:** An environment with a private package that the catalog lacks needs `--allow-unknown-files`.
- **Test:** tests/install/test_unknown_origin.py::test_a_public_package_is_listed_so_that_its_digest_counts, and the test before it
