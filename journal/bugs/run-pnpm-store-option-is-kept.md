# run-pnpm-store-option-is-kept
- **Found by:** an independent tester of the clients.
- **How it showed:** pnpm 10 installed a revoked package from the store that `--store` named.
- **Cause:** only the full names were taken out of its arguments.
- **Fix:** so are abbreviations and names in camel case. What a removal brings into the tree is judged afterwards. See [the
  design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_js_hooks.py::test_pnpm_uses_no_store_that_another_form_of_the_option_names
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
