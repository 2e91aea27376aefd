# cargo-reserved-name-leaks-by-underscore

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With `cargo/acme-` reserved, a stranger's `acme_billing` was built.
- **Cause:** crates.io takes `-` and `_` for one another, and the comparison did not.
- **Fix:** It does now. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_own_names.py::test_a_reserved_crate_is_reserved_in_both_spellings`
- **Cost:** Public crates with the other spelling are kept out too.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
