# run-conda-cache-installs-revoked

- **Found by:** an independent tester
- **How it showed:** micromamba linked a package with a revoked digest from its unpacked cache.
- **Cause:** The gate knew no folder of conda's.
- **Fix:** A folder with `info/repodata_record.json` counts by the digest in that.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_package_in_condas_cache_counts_by_its_archives_digest
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
