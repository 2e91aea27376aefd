# run-npx-option-hides-own-cache

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `npx --fetch-retries 5 --cache .npm TOOL` ran a revoked program.
- **Cause:** keel took the 5 for the program, and left the option in place.
- **Fix:** The preloaded script names the vetted cache last, after npx has found the end of its own options. Yarn's
  `true` and `false` count as values.
- **Test:** tests/installers/test_past_the_hooks.py::test_npx_gets_the_vetted_cache_however_its_own_is_named
- **Cost:** None known.
- **Attempt to break it:** An independent tester gave npx and `npm exec` cache options in eight places, before and after the
  tool's name. The tool got the same arguments as without keel.
