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
