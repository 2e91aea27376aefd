# run-global-git-package-bundles-revoked
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** `npm install -g` of a git package exited 0 with the revoked package that it bundles. 0.3.0 had this too.
- **Cause:** nothing was judged after npm's global installs.
- **Fix:** what has come into each prefix that the options, variables or settings name, or into Node's installation, is judged. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_what_a_global_git_package_bundles_is_judged_and_taken_out
- **Cost:** one walk of the global packages; not measured.
- **Attempt to break it:** An independent tester ran the reproduction again, and repeated global installs of a revoked release's dependent, with the
  prefix in an option and in a variable. All were refused.
