# run-tool-that-saves-its-own-file-is-refused

- **Found by:** an independent tester
- **How it showed:** A tool of `npx`, `pnpm dlx` or `bun x` replaced a data file that it ships. It ran to its end, and `keel run` exited 3.
- **Cause:** The fix of run-restored-tool-runs-edited-files also compared a tool's files after it had run.
- **Fix:** They are compared only before a command, where a difference starts the cache anew and refuses nothing. A file that is dated after the tool's arrival does not count.
- **Cost:** A restore that keeps no dates can pass again. A restored home with such a tool starts its npm cache anew.
- **Test:** tests/installers/test_restored_caches.py::test_a_tool_may_replace_a_file_of_its_own
- **Attempt to break:** An independent tester saw such a tool exit 0 under npx, pnpm and Bun, while a restored tool's edited file still did not run.
