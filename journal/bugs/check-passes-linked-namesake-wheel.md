# check-passes-linked-namesake-wheel

- **Found by:** a review of the manual's caveats
- **How it showed:** `keel check` exited 0 for a wheel that uv had installed without keel, that was revoked by its digest and deleted, and whose version the catalog lists with other bytes.
- **Cause:** A package without a noted digest was taken for the catalog's wheel. So was an npm package without a noted hash.
- **Fix:** [Its files are compared](../unknown-origin.md#comparing-files), and a mismatch is exit 1. A wheel that differs only as a zip has the same code, and passes.
- **Cost:** The check reads each such package, and up to 4 MiB of its wheel or all of its tarball.
- **Test:** tests/install/test_unknown_origin.py::test_a_namesake_from_a_folder_of_links_does_not_pass_for_the_listed_wheel, and test_an_npm_package_without_a_noted_hash_is_compared
