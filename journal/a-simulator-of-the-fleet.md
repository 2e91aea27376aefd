# A simulator of the fleet

## The problem

The choice of mirrors could be tested only with a few dozen mirrors on one idle machine, a minute for each run. Nothing could show what 32,000 machines do to each other
when they all follow the same rule.

## The rule

The product's own code decides, and models stand in for all that has a socket or a disk. `python -m bench simulate NAME` replays the workload of `bench target NAME`
in an asyncio loop whose time passes only where it would wait. Each install has a real `Selector`, so finding the region, the hints, the hedges and the retries are the product's.
The policy that came before ran in it unchanged, at `02a87765`.

| Modelled | How |
|---|---|
| A mirror | Its work shares its cores and its link equally. A handshake costs 4 ms, a file 8 µs, and 850 MB a second of a core. Callers queue while it has four pieces of work for each core |
| TCP and TLS | Two round trips to connect, a window that doubles from 14.6 kB, records of 16 kB, and a queue of 64 kB for each sender |
| Faults | The workload's own: kills, pauses, slow links, and connections that stall |
| An install | A proof of 500 bytes for each file, the small files, and each large file apart. 40 ms of CPU and 35 µs for each file, chosen to match `calm` |

It has no misses, no stale beats, no signed time, no listeners and no client that lacks a core.

| Option | Verdict |
|---|---|
| The whole client over simulated sockets | Not built. At 80 ms of CPU for an install, the burst alone would take 45 minutes |
| A queueing model with rules of its own | A sketch existed. It cannot find a bug in the product |
| The product's choosing, and models of the rest | Kept. About 5 s for a case of `target` |

## Against real runs

All with the earlier policy. The real figures are from an idle machine of 32 cores: the manual's, and one new run each of the three marked.

| Case | Simulated p50, p99 in ms | Real |
|---|---|---|
| `calm` | 68, 104 | 69, 114 |
| `dead` | 79, 122 | 77, 148 |
| `frozen` * | 79, 122 | 75, 142 |
| `flapping` * | 78, 118 | 83, 261 |
| `slow` * | 83, 211 | 75, 448 |
| `region` | 75, 356 | 82, 403 |
| `region-stalled`, p99 | 14,100 | 14,000 |
| `region-slow`, p99 | 52,000 | 24,000, when the fault ended. 51,000 in a tester's check, where it did not |
| `dead-connection` | 16,300 at p99, and one install failed | 15,000, the slowest |

With the new policy, `region-stalled` gave 1,201 ms at p99, and the slowest of 24 real installs on a shared machine took 1,207.

So believe it where round trips, timers and links decide: it is then within 12%. In the rush of revocations it is too low, by a sixth to over a half. Real traces of those cases show
waits of 50 to 160 ms for the signed time, and mirrors that say "busy" while they apply revocations. It has neither.

## What it missed

Its timers were exact. A rule that was meant for a client without a core took any lateness for that, so real clients hedged only when a timer happened to fire early.
Every simulated case and every test passed, and real installs waited up to 3 s longer. Each simulated timer is now 0.1 ms late, with which four of its tests fail on that bug.

## What it costs

The burst takes 27 to 37 ms for each install, since thousands wait at once and each looks at its attempts some dozens of times. Its profile is flat: a third is the policy, and the rest asyncio and the models.
At full size it took 24 minutes of CPU and 2.3 GB, on a busy machine. The tests in CI take 10 s in all.
