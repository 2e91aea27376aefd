# run-registry-host-is-closed
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** once .npmrc named a forge, curl got keel's 403 for its API.
- **Cause:** the agent decided once for a whole host.
- **Fix:** listings are answered only below a registry's path, and other requests are passed on. See [the
  design](../passing-on-requests.md).
- **Test:** tests/installers/test_passing_on.py::test_a_registrys_host_serves_its_other_paths_and_takes_uploads
- **Cost:** those requests are decrypted, and have no WebSockets or client certificates.
- **Attempt to break it:** an independent tester asked such a host for about 20 shapes of path, and found [three ways past the hashing](run-source-host-passes-revoked-bytes.md) and [an index left open](run-short-option-opens-index.md), both fixed. Paths with a package's shape are still the catalog's.
