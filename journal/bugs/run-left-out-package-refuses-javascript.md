# run-left-out-package-refuses-javascript
- **Found by:** an independent tester of the clients.
- **How it showed:** a stopped package refused installs that do not take it: `npm ci -w` and `pnpm install --filter` for another member's dependency,
  `npm ci --only=production`, and Yarn 4 and Bun for another platform's package.
- **Cause:** keel knew none of those options, and went by options alone for Yarn and Bun.
- **Fix:** for `-w` and `--filter`, keel follows the lockfile from the chosen members. Letting every such command start was the simpler way, but an
  installer passes over an optional package that the agent refuses. For Bun, the lockfile's own `os` and `cpu` count. The agent still
  refuses the file, and the tree is judged afterwards.
- **Test:** tests/installers/test_js_left_out.py, all but the last.
- **Cost:** none known. Still refused are a `--filter` that is no member's name, npm in a member's folder without `-w`, what only another platform's
  package needs under Bun, [Yarn 1](run-left-out-package-refuses-yarn-1.md) and [Yarn 4](run-left-out-package-refuses-yarn-4.md).
- **Attempt to break it:** held for npm, pnpm and Bun, and broke for Yarn 4. An independent tester gave the stopped package an install script, and ran
  several `-w` and `--filter` together, `--workspaces`, `--filter-prod` and other linkers, and the plain forms over an unbuilt tree too. Bun got negated and
  listed platforms. The script never ran, and no install that exited 0 left the package. Under Yarn 4 the script did run, so that part was undone.
  With both changes to the source reverted, 25 of the 26 tests in test_js_left_out.py and test_js_tools.py failed; the other is the next step under pnpm 12.
