# run-bun-create-runs-revoked-global-tool
- **Found by:** an independent tester of the fix for global tools.
- **How it showed:** `bun create NAME` ran a revoked, globally installed create-NAME and exited 0, while `bunx create-NAME` was refused.
- **Cause:** `bun create` also prefers a command on the PATH, and keel looks there only for `bunx` and `bun x`.
- **Fix:** It looks there for `create-NAME` too.
- **Test:** tests/installers/test_js_tools.py::test_bun_create_does_not_run_a_stopped_global_tool, which was an expected failure.
- **Cost:** None known.
- **Attempt to break it:** It held, for an independent tester. With the global tool revoked, `bun c NAME`, and `bun create` with options before the name or arguments after it, were refused. A valid template ran, also with `@latest` or with the revoked name as its folder. Scoped names were only read.
