# run-stop-breaks-running-dlx-tool
- **Found by:** an independent tester of the clients.
- **How it showed:** a tool that ran under `pnpm dlx` or bunx lost its files when any npm package that the machine had had was stopped, and died at its next
  `require`. Under npx it did so if it had another version of the stopped project.
- **Cause:** a stop erased all of those two caches of tools, and each tool of npx whose lockfile had the project's name anywhere in its text.
- **Fix:** one rule for the three: a tool is erased if its lockfile or its tree has the release, or if its lockfile is missing or not fully understood.
- **Test:** tests/installers/test_js_tools.py::test_a_stop_erases_only_the_cached_tools_that_have_the_release
- **Cost:** a stop reads each cached tool. One that is being installed just then still goes, and all go when the whole vetted folder is erased.
- **Attempt to break it:** held. An independent tester cached tools under npx, bunx and both pnpms, and revoked a dependency by its digest, one behind
  an alias, a scoped one, a bundled one, and a scoped tool itself. Each of the 20 was erased, and none ran again. One npx exited 254 without a refusal;
  two repeats gave the refusal, and the cause was not found. The rule for a lockfile that is not understood was only read.
