# runbook-overstates-lockfile-commands

- **Found by:** an independent tester of the clients
- **How it showed:** The runbook said that commands which change a lockfile go ahead while it has a stopped version. `uv
  add other` and `poetry add other` exit 3, and `poetry lock` and `poetry remove other` exit 1. It named only pnpm as
  keeping old versions, though Bun does in a workspace.
- **Cause:** The page was wrong. Each of those commands would keep the stopped version: `add` would install it, and
  Poetry asks the index for it. `poetry update dep`, `poetry lock --regenerate`, and a `remove` that drops it go ahead.
- **Fix:** The page says so. The code is unchanged: for Poetry to go ahead, the index would have to list a stopped
  version.
- **Test:** None, since only the page changed. Each command was run once on a revoked version.
- **Cost:** None.
- **Attempt to break it:** An independent tester only read the page against this entry, and found no difference.
