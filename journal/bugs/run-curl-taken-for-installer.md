# run-curl-taken-for-installer
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** curl got keel's 403 or 404 from a host that was no registry, after `-f`, for an archive's address, or below a variable with REGISTRY in its name.
- **Cause:** such a word made the host a source, and the catalog then answered for every path with the shape of a package's.
- **Fix:** where only such a word names the host, and the caller is no installer, the catalog refuses what is stopped and the host answers for the rest. See [the design](../passing-on-requests.md).
- **Test:** tests/installers/test_passing_on.py::test_a_host_that_is_no_registry_serves_its_own_file_of_a_packages_name, test_curls_own_arguments_close_no_host
- **Cost:** a file with the name and version of a revoked package is refused, whatever its bytes.
- **Attempt to break it:** an independent tester had curl and wget fetch revoked and valid files from a host that only a variable or `-i` named. The revoked ones were refused, and the valid one arrived.
