# run-no-proxy-list-refuses-tools

- **Found by:** an independent tester
- **How it showed:** With `NO_PROXY=db.internal`, `keel run -- npx TOOL` and `uv run` exited 3.
- **Cause:** keel adds an entry of its own to that list, and took it for an exemption of its own Go proxy.
- **Fix:** That entry exempts nothing.
- **Cost:** None known.
- **Test:** tests/installers/test_js_tools.py::test_a_harmless_no_proxy_refuses_no_tool
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
