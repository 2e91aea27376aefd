# Each installer under `keel run`, beside its floor

## The problem

The goal is 1.25 times the bare installer's time, plus 0.4 s cold and 0.2 s warm. Only npm was known to meet it, and Yarn, pip and Poetry had no current figures.
`compare install` now times Yarn 1, Yarn 4 and Poetry too. I traced the launcher and the agent on the tuning projects, and sampled all processes with `perf`.

## What gained

Each by itself, on four cores of a busy machine, 30 ms from the mirror.

| Cause | Change | Before | After |
|---|---|---|---|
| Behind a proxy, both Yarns open a tunnel for each request. With P-384, 1,214 handshakes cost the agent 10 s of CPU | `kept_tunnels.cjs`, which Node loads into a Yarn that installs, keeps its tunnels to the agent | Cold Yarn 4: 21.6 s. Yarn 1: 44.7 s | 15.8 s and 30.2 s, in single runs. Bare: 12.1 and 28.3 |
| pnpm reads its store while it fills it, so the gate's library listed 90 names of 126 letters for most opens | A folder that has nothing but such names counts as large, and is listed twice a second | 0.46 s of CPU in `getdents64` | 0.11 s |
| Each string in `bun.lock` was a match of its own | One match takes all up to the next comma that goes | 33 ms, twice | 8 ms |
| The gate asked about a build's requirements once they were installed | Their releases are proved with their files | One round trip | None |
| At a command's end, the exact judge read each package of Yarn 1's cache again | The judge of caches clears them in a batch, with new verdicts | 0.8 to 1.0 s of a warm install | 0.37 s |

Yarn's script changes no trust: each tunnel still has TLS, with Yarn's own options. Plain requests to the agent would spare the encryption too, but Yarn 1 checks that its socket is authorized.
Where Yarn hands over to the project's own, the script stays in `NODE_OPTIONS` for that one step. Install scripts get the user's value. A Yarn that is started past its shim still shakes hands for each file.

## Tried, with no gain

Cold, in seconds, as the median and range of four or five alternating rounds under a load of 35 to 50. The commit "Try other orders for a fresh agent's first work" has them all.

| | Flask, uv | 1,214 packages, Bun | Airflow's login page, pnpm |
|---|---|---|---|
| Bare | 0.73 (0.69-0.74) | 0.83 (0.82-0.84) | 1.67 (1.54-1.92) |
| Before | 1.91 (1.87-2.10) | 2.34 (2.14-2.61) | 3.59 (3.21-3.67) |
| Proving ahead every package above the installer's program, as do all below | 2.05 (1.78-2.20) | 2.33 (2.01-2.73) | 3.71 (3.20-3.82) |
| Holding the downloads until those are proved | 1.98 (1.96-2.23) | | |
| The same, while aiohttp loads | 1.94 (1.86-2.03) | | |
| Loading aiohttp later | 1.94 (1.77-2.15) | | |
| Holding the downloads, and loading it later | 2.06 (1.81-2.25) | 2.41 (2.32-3.13) | 3.59 (3.38-3.81) |
| Handshakes on the loop | 2.06 (1.98-2.18) | 2.24 (2.20-3.05) | 3.60 (3.40-4.15) |
| Python's own switch interval | 2.01 (1.80-2.11) | 2.36 (2.31-2.70) | 3.50 (3.17-3.69) |

So `agent/proxy/tls.py`, with its threaded handshakes, is deleted. The short switch interval is two lines, which also serve `keel install`, and stays.

**I expected the order to matter**, since the installer's first open waited up to 0.6 s for proofs that queued behind the downloads. But a fresh agent computes without a pause from its start until the last file is ready.
Whatever goes first, the rest waits for the same interpreter.

## Each goal

Seconds, by `compare install --tls --wrapped`, on four cores, in memory and 30 ms from the mirror. **No quiet machine was free**, so the load was 10 to 75, and most rows are single runs.
Nothing was tuned on these projects. The floors are estimates: cold, the bare time plus 0.45 s for a fresh agent's imports and first beat; warm, plus 0.1 s for the launcher, a beat and the end, and 0.1 s to check a linked cache or 0.2 s to copy.

| Installer, project | Runs | Cold: bare | Now | Goal | Floor | Warm: bare | Now | Goal | Floor |
|---|---|---|---|---|---|---|---|---|---|
| npm, `pydata-theme`, from [before](what-an-installer-waits-for.md#what-it-gives) | 3 | 8.97 | 10.4 | 11.6: met | 9.4 | 7.50 | 8.1 | 9.6: met | 7.6 |
| pnpm, `airflow-ui`, at a load of about 70 | 3 cold, 2 warm | 8.6, 7.5, 2.9 | 11.4, 11.1, 5.4 | 11.1, 9.8, 4.0: missed | 9.0, 8.0, 3.3 | 5.3, 1.7 | 5.0, 2.9 | 6.8, 2.3: missed in one | 5.6, 2.0 |
| uv, `mcp` | 3 | 2.36 (2.13-2.82) | 4.41 (4.13-4.77) | 3.35: missed | 2.8 | 0.87 (0.74-0.99) | 1.71 (1.62-1.82) | 1.29: missed | 1.1 |
| Bun, `nest+prefect` | 2 | 0.51, 0.53 | 1.88, 1.73 | 1.05: missed | 1.0 | 0.07 | 0.44 | 0.29: missed | 0.27 |
| Yarn 1, the same | 1 | 8.8 | 16.2 | 11.3: missed | 9.2 | 4.3 | 5.2 | 5.5: met | 4.4 |
| Yarn 4, the same | 1 | 6.7 | 9.9 | 8.8: missed | 7.1 | 4.8 | 6.4 | 6.2: missed | 4.9 |
| pip, the same | 1 | 21.1 | 25.6 | 26.8: met | 21.6 | 21.2 | Not timed | 26.6 | 21.3 |
| Poetry, the same | 1 | 7.3 | 11.0 | 9.5: missed | 7.7 | Not timed | | | |

A second cold run of Yarn 1 took 58 s against 16, while the load rose from 50 to 250. On the tuning project Poetry met both goals: 27.5 s against 27.2 cold, and 19.2 against 22.0 warm.

`keel run -- true` took 0.09 s (0.09-0.15) with an agent and 0.51 (0.46-0.54) on a fresh machine under a load of 28, and 0.15 and 0.75 under one of 75. The goals are 0.05 and 0.3, and nothing here has changed it.
Python's start and one round trip alone take 0.05 s.

## What stands in the way

| Phase | Now | Floor | What it would take |
|---|---|---|---|
| A fresh agent's imports | 0.27 to 0.40 s for 800 modules | None of them is over 5 ms, but for aiohttp's 0.08 s in all | A native agent |
| Its work until the last file is ready | 0.7 s for Flask: 30 handshakes with the mirror, 900 proofs and the downloads, on one interpreter | About 0.3 s for the link | A second process |
| pnpm's copying | 0.12 to 0.40 s more than linking, warm, for 600 packages | 0.1 s to check a sealed store | Not built. Two stores' indexes would have to be merged, and scripts add to a store after its seal |
| The real path of each open | 9% of a warm pnpm's CPU | | `openat2` without links. It would bypass other preloaded libraries, so it is not built |
| Reading a tree, at its first use and at the end | 0.04 s each | 0.025 s of system calls | A native walk |
| Yarn 1's new cache | Three readings of 1 s for 1,214 packages | One | Sharing them |

`KEEL_LAY_FIRST=1` took a cold pnpm from 3.8 s to 2.5, and made the warm one slower: 1.1 s against 0.95. It stays off.

A home below `/dev/shm` distorted the first profiles, and is in the times of the first two tables. That folder had 3,300 names and kept changing, so each thread listed it again and again. A project below a busy `/tmp` pays that too.
