# run-pnpm-store-in-capitals
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** a pnpm 12 that a script started by its path used the store in `PNPM_CONFIG_STORE_DIR`, and installed a revoked package from it.
- **Cause:** a paused installer was checked only by the small spelling of its variables.
- **Fix:** every spelling must have one of the vetted values. See [the design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_js_hooks.py::test_a_native_pnpm_past_the_shim_is_refused_with_a_store_in_capitals
- **Cost:** such a pnpm is refused, as it was with the small spelling.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
