# install-lockfile-admits-namesake

- **Found by:** a review of the specifications
- **How it showed:** An install had a stranger's file admitted, and then rejected it for the lockfile's hash. The team had lost that name and version.
- **Cause:** The catalog was asked by name.
- **Fix:** `keel install`, `keel check`, an installer's requests and the work ahead of it send the locked hashes as [a condition](../comparing-without-admitting.md#a-condition-for-each-file).
- **Test:** tests/intake/test_conditions.py::test_an_install_admits_only_what_is_locked
- **Cost:** An installer that is to replace a wrong hash gets the file only once something else has admitted it, such as `keel fetch`.
