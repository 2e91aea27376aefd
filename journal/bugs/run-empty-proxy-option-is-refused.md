# run-empty-proxy-option-is-refused

- **Found by:** an independent tester
- **How it showed:** `keel run -- npm install --proxy $P --https-proxy $P --no-audit` exited 3 where the variable was empty.
- **Cause:** The fix of run-pnpm-no-proxy-drops-next-word left an option in if another followed it, and the gate refuses an installer with a proxy of its own.
- **Fix:** Such an option is taken out alone.
- **Cost:** npm itself would take the next option for the missing value, and ignore both. Under keel that next option counts.
- **Test:** tests/installers/test_js_tools.py::test_an_option_for_proxies_may_lack_its_value
- **Attempt to break:** An independent tester tried empty options in a row, at the end and as a script's arguments under npm, pnpm, Yarn 1 and Bun. keel refused none, and scripts got their words unchanged.
