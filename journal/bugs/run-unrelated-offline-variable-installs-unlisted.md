# run-unrelated-offline-variable-installs-unlisted

- **Found by:** an independent tester
- **How it showed:** With `HF_HUB_OFFLINE=1`, an npm whose registry was in `NO_PROXY` installed an unlisted package.
- **Cause:** The check of an installer's proxy was skipped for an offline call, and any variable that ends in `_OFFLINE` made it one.
- **Fix:** Only `--offline` among an install's own arguments skips it.
- **Cost:** Not measured.
- **Test:** tests/installers/test_own_proxies.py::test_a_javascript_installer
- **Attempt to break:** An independent tester tried it, and it held.
