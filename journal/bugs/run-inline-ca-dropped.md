# run-inline-ca-dropped
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** `npm publish` and Yarn 1's failed on the registry's certificate if .npmrc had `ca=` or `ca[]=`. 0.3.0 did not have this.
- **Cause:** keel's `npm_config_cafile` outranks `ca`, and the leased file got only the certificates that were in files.
- **Fix:** it gets the inline ones too. npm's global settings are read as well, which no test covers. See [the
  design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_js_hooks.py::test_whoever_reads_the_leased_bundle_finds_certificates_that_npmrc_writes_out
- **Cost:** none known.
- **Attempt to break it:** An independent tester ran the reproduction again, which passes. With `cafile` and a registry that is named by its IP
  address, `npm publish` failed its hostname check, though it works in 0.3.0. That has another cause: `publish` now keeps the agent as its proxy, and
  `--noproxy` avoids it.
