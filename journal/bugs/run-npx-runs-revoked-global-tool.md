# run-npx-runs-revoked-global-tool
- **Found by:** an independent tester of the clients, as a lead.
- **How it showed:** `npx NAME` ran a globally installed tool that was revoked, or whose dependency was, and exited 0. So did `bunx NAME`.
- **Cause:** npx prefers a global package to a download, and bunx a command on the PATH. keel looked only in the node_modules above the working folder.
- **Fix:** the package that such a command leads to is judged, with those that it needs. A version that it does not meet, a tag, or a copy in the project
  still runs, since the global one is then not used.
- **Test:** tests/installers/test_js_tools.py::test_a_global_tool_is_judged_before_npx_or_bunx_runs_it
- **Cost:** every prefix that npm's settings name counts, also one that another outranks. A command on the PATH that is a script and no link, as pnpm
  makes them, is not traced to its package: bunx runs it as a shell would.
- **Attempt to break it:** held for npx and bunx with linked commands. An independent tester tried a scoped tool, a command with another name, `--package`,
  arguments, `@*`, `npm exec`, `npm create`, `bun x`, `--bun`, and starts by path: the stopped tool never ran. Two ways still run one, and are open:
  [`bun create`](run-bun-create-runs-revoked-global-tool.md) and [a command that is a script](run-bunx-runs-revoked-tool-behind-script.md).
