# run-proxy-options-refused-behind-keel-run

- **Found by:** an independent tester
- **How it showed:** `keel run -- npm install --noproxy HOST` and `pnpm add --https-proxy URL` exited 3, and advised `keel run`.
- **Cause:** The gate read more options than the launcher dropped. It also missed Yarn 1's, and those after the tool's name in `npm exec`.
- **Fix:** Each installer lists its options for proxies. The launcher drops them from an install and from before a tool's name, and the gate reads the missing ones.
- **Cost:** None known.
- **Test:** tests/installers/test_js_tools.py::test_an_installer_by_name_goes_without_its_options_for_proxies and ::test_a_proxy_option_of_npm_exec_leads_nowhere_else
- **Attempt to break:** An independent tester found `run-pnpm-no-proxy-drops-next-word`.
