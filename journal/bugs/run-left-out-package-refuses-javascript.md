# run-left-out-package-refuses-javascript
- **Found by:** an independent tester of the clients.
- **How it showed:** a stopped package refused installs that do not take it: `npm ci -w` and `pnpm install --filter` for another member's dependency,
  `npm ci --only=production`, and Yarn 4 and Bun for another platform's package.
- **Cause:** keel knew none of those options, and went by options alone for Yarn and Bun.
- **Fix:** for `-w` and `--filter`, keel follows the lockfile from the chosen members. Letting every such command start was the simpler way, but an
  installer passes over an optional package that the agent refuses. For Yarn 4 and Bun, the lockfile's own `os` and `cpu` count. The agent still
  refuses the file, and the tree is judged afterwards.
- **Test:** tests/installers/test_js_left_out.py, all but the last.
- **Cost:** none known. Still refused are a `--filter` that is no member's name, npm in a member's folder without `-w`, what only another platform's
  package needs under Yarn 4 and Bun, and [Yarn 1](run-left-out-package-refuses-yarn-1.md).
