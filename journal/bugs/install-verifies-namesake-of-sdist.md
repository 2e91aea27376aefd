# install-verifies-namesake-of-sdist

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** Under pip, a package that had been installed from a path stayed in place of a pinned sdist of its name and version. The next run said "checked 1 package in place".
- **Cause:** Anything with a `direct_url.json` was left for the installer to judge. pip took it as satisfying the pin, and the receipt then named the sdist as its origin.
- **Fix:** A package that is to come from an sdist of the catalog stays only with a receipt ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_environments.py::test_a_namesake_from_elsewhere_is_replaced`
- **Cost:** An editable checkout of such a package is uninstalled, as it is for a wheel. Its folder stays.
- **Attempt to break it:** An independent tester put the namesake under a uv.lock, with and without `--ignore-scripts`, and it went. Under a
  requirement without a hash, pip does the install and keeps it, and keel does not say "Verified".
