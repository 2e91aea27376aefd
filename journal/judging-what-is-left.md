# Judging what an installer has left

## The problem

`keel run` read an installer's arguments, settings and lockfiles, worked out what it would take, and judged that. Testers of 0.3.0
found fourteen ways in which the answer was wrong and the command exited 0 with a revoked package installed: a brace in a workspace's
pattern, a marker, an environment that was only on the PATH. Others were wrong in the other direction, and refused every way out of a
revocation but a few. Each could be fixed by more imitation, and there was no reason to think that the list had ended.

## Options

| Option | Verdict |
|---|---|
| Imitate more | Done only for local files, whose code must not run first. It cannot be the guarantee |
| Judge only afterwards, and rely on the proxy and the caches | The least code. But `npm ci` deletes the tree before it fails, a project's scripts run on a revoked tree before the refusal, and `uv run` and `npx` have no "afterwards" |
| Compare the manifests with the lockfile, to know whether a plain install locks again | Four lockfile formats, and npm's records no overrides. Not built |
| **Refuse beforehand what is sure, and judge afterwards in any case** | Chosen |

A plan now says where to look once the installer has ended (`Plan.left`). A stopped package there gives exit 3. So a guess that
excuses something can be generous and crude. The one for JavaScript is the dates of the files: a plain install may start if a manifest
is at least as new as the lockfile. It replaced a reading of ranges that was wrong in both directions.

| How it was started | Who asks afterwards |
|---|---|
| By a shim or `keel run` | The launcher. If the agent has gone, it starts another, and fails if none answers |
| pip and Poetry | The hook, as Python exits |
| By its path, and paused at a leased file | The agent, when the process has ended. Its parent has seen exit 0 by then, so the `keel run` above it exits 3 |
| Unseen, as below `env -i` | The `keel run` above it, for what has come into the working folder's `node_modules`, `.pnp.cjs`, `.venv`, `venv`, `.tox`, `.nox` and the active environment |

A package is taken out only if all its files were written after the command began. The folder's date was not enough: it cost a user's sources.
Nor was the files' time of change, which `chmod -R` renews: that deleted an installed package with the user's edits. So the folder's time of modification must be new as well.
A tree that is restored with its dates is therefore refused, and not taken out. Neither is what lies outside the project and the `node_modules` above it,
nor a file that a valid wheel's RECORD has with the same hash.
The installer's notes that the tree is whole go with it, or the
next install would say "up to date" of a tree with a hole. A command that removes packages answers only for what it has brought in.

A command that narrows its install, as `uv sync --package` and `bun install --production` do, now starts as well. If it does ask for a
stopped file that it was excused, the agent's refusal of that request makes it exit 3.

## What went wrong on the way

- At first every judgement told later ones where to begin, also one that had read only what was new. So a `uv --version` after an unseen
  install hid that install from the `keel run` above. Only a reading of a whole folder counts now.
- To find a wheel by its local label, `keel run` took over `keel check`'s lookup of unlisted versions. That has intake list the project, so
  any environment's own `pip` made an install depend on upstream. The suite missed it, and an older fault's script showed it. It now asks only the catalog.
- Yarn 1 was let through with `--production`, and failed: it downloads development dependencies all the same. It is refused beforehand again.

- `keel check`'s walk counts everything in `node_modules/.pnpm`. pnpm keeps what nothing links to for seven days, so by reading, a
  project that had left a release would have been refused for a week. This walk follows links as Node does, and shares the reading of
  each package with `keel check`.
- `uv pip list` names an environment, but falls back to the system's Python where `uv pip install` would search on. A dry run of
  `install` has the same search. It then takes the environment's lock, which a paused uv may hold, so it is ended once it has spoken.
  It also starts that environment's Python, and so the `.pth` files of what is installed. At first the agent did that outside the namespaces
  of `--isolate`. For such a command the dry run now has no network.
- pnpm 12 cannot leave a release that its listing lacks, since it first verifies the old lockfile. `trustLockfile` for every command
  would have turned off a check that users rely on, so only a command whose lockfile has a stopped release gets it.

## What it does not cover

- What is found only afterwards has been on the disk, and its install scripts have run if the installer allows them. A script that
  goes on to use it does so before the `keel run` above it ends.
- **run-cleared-environment-installs-revoked stays open.** `env -i` drops the proxy, the hooks and the leased files, and its installer
  may write anywhere. Variables are all that an unprivileged process can hand to a child, so only namespaces can stop it, which is
  `--isolate`. The last row of the table catches what lands in the project, but not an environment elsewhere.
- In a shell from `keel setup` no `keel run` is above a paused installer. The refusal is printed, and the exit code stays 0.

## A proxy in uv's settings

uv has no option or variable that outranks `http-proxy`. Pointing `XDG_CONFIG_HOME` at a copy would miss a project's file, and would reach
the programs that `uv run` starts. `--config-file` does neither, but replaces all the files. So keel merges them by uv's documented rules,
only for a uv that it would otherwise refuse. The first version made paths absolute, and uv then wrote them so into `uv.lock`. They are now relative to the new file.

## Refusals of valid work that remain

Most of these [were ended later](vetting-what-was-refused.md).

| Bug | What is left, and why |
|---|---|
| run-unneeded-stop-refuses | Yarn 1, as above. And uv is still refused for any stopped file in a folder of links: it would build with one before anything could be judged |
| run-pythonpath-fails-valid-installs | `pip --python`, and a Poetry that is started by its path, with `PYTHONPATH` replaced. No hook runs in them, so they meet the tripwire |
| run-old-pip-is-refused | Under `-I`, a pip before 22.3 runs no code of keel's, so a revoked wheel that is named by its path could not be refused. Python 3.7 has no audit hooks, and a port of the hook was not attempted |
| run-documented-refusals | The package `latest` is fixed. A paused uv cannot be given another cache, and its own may hold a revoked file (P3). An archive that no catalog lists is forbidden by P1 |
