# run-bun-goes-unvetted
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** Bun installed a revoked package with an option before its command, by its own PATH, and with NO_PROXY set.
- **Cause:** keel took the first argument for the command, and nothing paused a Bun that no shim saw. Its leased `--cafile` then stopped only the thread that downloads.
- **Fix:** the command is found among the options, and the dynamic loader pauses Bun before it reads any file. With musl, or if the script replaces LD_LIBRARY_PATH too, it is as before. See [the design](../pausing-at-the-loader.md). The script that showed the bug also
  wants a Bun whose NO_PROXY covers its registry to install, with no lockfile, while the package is allowed. Its downloads would pass the agent, so P1 forbids that, and it is refused.
- **Test:** tests/installers/test_js_hooks.py::test_a_bun_that_is_started_by_its_path_is_vetted
- **Cost:** that of run-heap-option-hides-npm-prefix, and the refusal for NO_PROXY.
- **Attempt to break it:** an independent tester started Bun by its path with a revoked local file, eight at once, with an edited manifest, and for valid work. Nothing revoked was installed. The bugs of the pause itself are under run-heap-option-hides-npm-prefix.
