# run-wrapped-uv-refuses-piped-list

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** Behind a wrapper that adds an option, `uv pip install -r -` was refused as unsafe.
- **Cause:** Since [run-wrapper-script-inherits-the-verdict](run-wrapper-script-inherits-the-verdict.md) such a uv is vetted
  again, and that was done without the input that its shim had read.
- **Fix:** The second vetting gets that input.
- **Test:** tests/installers/test_handed_on.py::test_a_uv_behind_a_wrapper_is_judged_by_the_input_that_its_shim_has_read, which
  was not run without the fix. The tester's command was.
- **Cost:** If a wrapper gives uv other input, what that names is judged only once it is installed.
- **Attempt to break it:** an independent tester piped a valid and a revoked wheel to a wrapped uv. The first installed, and the second was refused.
