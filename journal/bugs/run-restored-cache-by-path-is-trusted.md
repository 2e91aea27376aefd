# run-restored-cache-by-path-is-trusted

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `npx`, `bunx` and `uv run` ran a revoked package from a cache that a script had restored, with exit
  0.
- **Cause:** Started by its path, an installer names the vetted folder, whose record knew only what the agent had
  served.
- **Fix:** Before a tool runs, the releases in that folder that the record lacks are added to it, and so are judged
  ([design](../what-is-handed-on.md)).
- **Test:** tests/installers/test_handed_on.py::test_a_tool_does_not_run_from_what_a_script_has_restored and
  test_uv_runs_nothing_from_what_a_script_has_restored
- **Cost:** Such a command first lists its cache, which was not timed. A stop of a restored package erases the whole
  folder.
- **Attempt to break it:** a file that was never listed still ran. So a download that the catalog does not allow erases the folder
  (test_nor_does_one_that_was_never_listed, which was not run without the fix).
