# run-pnpm-scripts-refused
- **Found by:** a trial as a new user would make it, on real projects.
- **How it showed:** `keel run -- pnpm test` exited 3 in a fresh checkout, with nothing stopped.
- **Cause:** pnpm 12 starts itself again with keel's own `--config.store-dir`, and any such option refused a paused installer.
- **Fix:** an option is refused only for a value that leads past the vetted caches. See [the design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_js_hooks.py::test_pnpm_installs_before_a_script_by_starting_itself_again
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
