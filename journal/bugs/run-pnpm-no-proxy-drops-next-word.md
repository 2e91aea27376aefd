# run-pnpm-no-proxy-drops-next-word

- **Found by:** an independent tester
- **How it showed:** `pnpm install --no-proxy --ignore-scripts` ran the scripts under pnpm 10.
- **Cause:** The fix of run-proxy-options-refused-behind-keel-run dropped the next word as that switch's value.
- **Fix:** An option that may be a switch stays as it is, unless its value follows an `=`.
- **Cost:** pnpm 12 with `--no-proxy SOURCE`, in two words, is refused.
- **Test:** tests/installers/test_js_tools.py::test_a_switch_for_proxies_takes_no_other_word_with_it
- **Attempt to break:** An independent tester put three options for proxies before `--ignore-scripts` under pnpm 10. No script ran.
