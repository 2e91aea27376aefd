# run-tools-proxy-option-is-refused

- **Found by:** an independent tester
- **How it showed:** `keel run` refused `npm install --proxy URL`, `npx --prefer-offline TOOL --proxy URL`, and `npx --no-install TOOL` below `env -i`.
- **Cause:** The tool's name was taken for the value of npx's switch, so the tool's options counted as npm's. The launcher left an install's `--proxy` in place, and every npx counted as downloading.
- **Fix:** npx's usual switches are known. The launcher drops an install's `--proxy` and `--https-proxy`, as it does for pip. An npx that is told not to install needs no proxy.
- **Cost:** Not measured.
- **Test:** tests/installers/test_js_tools.py::test_a_proxy_option_refuses_neither_an_install_nor_a_tool
- **Attempt to break:** An independent tester found `run-proxy-options-refused-behind-keel-run`.
