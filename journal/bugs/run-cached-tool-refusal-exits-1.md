# run-cached-tool-refusal-exits-1

- **Found by:** an independent tester
- **How it showed:** After a cached tool's dependency was revoked, `npx`, `bunx`, `pnpm dlx` and `uv run SCRIPT` exited 1, where they had exited 3.
- **Cause:** The stop takes the tool out of the cache, so the installer resolves again and fails on a listing. No download is refused and no file is denied.
- **Fix:** Such a command exits 3 if a listing left out a release that was taken out of the cache, and it has neither installed anything nor read another version. The first condition alone would have replaced the exit code of a tool that ran with a valid version.
- **Cost:** A failed command's packages are listed once more. Not measured.
- **Test:** tests/installers/test_js_tools.py::test_a_stop_ends_only_the_cached_tools_that_have_the_release and ::test_a_tool_that_gets_by_without_a_stopped_release_keeps_its_exit_code, and tests/installers/test_eviction.py::test_a_script_exits_3_for_a_stopped_dependency_until_another_version_will_do
- **Attempt to break:** An independent tester tried it, and it held.
