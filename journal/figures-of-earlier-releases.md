# Figures that the manual no longer has

`docs/performance.md` mixed figures of four versions, so a reader could not tell which described the code at hand. It now has only those of 0.6.0.
This is the rest of that page as it stood, with runs of early 0.6 code that others have replaced. A figure is of the code between 0.4.0 and 666948e4, unless it says otherwise.
It is the median of three alternating runs on 32 cores of AMD EPYC, and each command follows `python -m bench`.

## Installs

In one later round on an idle machine, the first three rows' cold shares were 0.74, 1.22 and 0.82. A project of 74 packages took 0.46 s (0.45-0.50) cold and 0.087 s (0.079-0.093) warm there,
against goals of 0.275 and 0.06. Bun took 0.21 and 0.013 s.
Earlier code took 0.078 of the time of `npm ci` cold, and 0.023 warm, on an idle machine.
In 0.3.0, a cold install took 0.17 (0.14-0.17) of pip's time.

With `--compile-bytecode`, the 155 wheels take 0.95 (0.92-0.96) of uv's time cold and 0.10 (0.09-0.13) warm, since [the store keeps the bytecode](bytecode-made-once.md).
That is three runs of `compare install --against uv --compile --tls`, with trees in tmpfs.

Under `keel run`, an installer takes longer than by itself: `compare install --size nest+prefect --tls --wrapped --no-settle`, as medians of three runs on an idle machine, beside four other comparisons.
Bun and uv link from a sealed cache here. On a machine that keeps an earlier tree they copy, which takes several times as long. [The journal](verdicts-in-shared-memory.md) has that, and builds.

| Seconds | Cold, by itself | Under `keel run` | Warm, by itself | Under `keel run` |
|---|---|---|---|---|
| pnpm | 0.85 | 2.4 | 0.29 | 0.68 |
| Bun | 0.50 | 2.0 | 0.056 | 0.38 |
| uv | 0.63 | 2.1 | 0.054 | 0.27 |

In 0.3.0, `keel fetch` of one or twenty files took two to three times as long as curl (`compare fetch`).

With time signers, a fresh machine waits for no other region, also behind a paused or cut-off mirror. With all
replicas killed, the first refusal came after 84 s: one run of `compare fresh` with 0.3.0, in six simulated regions.

### Other projects, with scripts off

`compare install --size NAME`. These are from before the last changes to cold and warm installs, and five such comparisons shared one machine and its disk, with four cores for each client. The warm figures of
Docusaurus and MLflow are of two runs. Before a warm install of wheels, the agent had spent about 1 s of CPU.

| Project, against | Cold | Share | Warm | Share | Nothing to do |
|---|---|---|---|---|---|
| Docusaurus, pnpm | 1.52 s | 1.00 (0.87-1.03) | 1.04 s | 1.73 (1.64-1.82) | 0.18 s |
| Astro, pnpm | 1.07 s | 1.06 (0.85-1.26) | 0.37 s | 1.60 (1.41-1.69) | 0.10 s |
| ...at 1 Gbit/s and 1 ms, where the wire needs 0.35 s | 0.96 s | 0.99 (0.77-1.04) | 0.38 s | 1.41 (1.33-1.48) | 0.09 s |
| MLflow, uv | 1.42 s | 1.14 (1.13-1.14) | 0.71 s | 4.42 (4.21-4.63) | 0.06 s |
| Prefect, uv, with `--compile` | 2.77 s | 1.00 (1.00-1.16) | 0.62 s | 0.28 (0.27-0.35) | 0.15 s |
| Streamlit, uv | 1.11 s | 1.01 (0.99-1.14) | 0.20 s | 2.32 (2.12-2.88) | 0.09 s |
| ...at 1 Gbit/s and 1 ms, where the wire needs 1.02 s | 1.77 s | 1.23 (1.20-1.28) | 0.14 s | 1.72 (1.71-1.79) | 0.06 s |

Without a lockfile, `cargo fetch` took 6.0 s (6.0-6.6) against 1.9, on a busy machine and before the gate cleared crates in batches. The gate's judging of Gradle's own jars costs a fresh machine 2.8 s.
The rows that 0.3.0 had were all faster there: see [the journal](what-a-request-costs.md#on-an-idle-machine).

Go [gains less with more cores](go-modules.md#speed), since it then downloads more at once.

## Writes

Milliseconds from submitting a revocation, at the 99th percentile: three runs of `compare bursts`.
Five regions lie 30 to 200 ms apart, each with a replica, a mirror and a connected client, all with TLS.
The leader is in the most central one, with the writer. The goal is 500 ms until a client holds it.

| Separate revocations | Saved | A client holds it |
|---|---|---|
| 10 in 5 s | 150 (143-164) | 259 (234-278) |
| 500 in 5 s | 214 (204-233) | 318 (318-319) |
| 500 at once | 298 (271-333) | 445 (371-485) |
| 1,100 at once | 502 (463-612) | 611 (560-764): missed |

One `keel revoke --from` among 2 million versions, in seconds, with an urgent revocation every 0.1 s:
`compare bulk`, with 0.3.0, three runs in a row. Three replicas and two mirrors share one disk. The
goals are 10 s, and 1 s for the urgent ones.

| | The command | Longest urgent wait |
|---|---|---|
| 150,000 digests | 8.3 (7.7-9.2) | 0.47 (0.46-0.59) |
| Straight afterwards, 150,000 versions with 315,000 files | 21.4 (20.6-21.6): missed | 1.13 (0.79-1.34): missed |

Rewriting their entries then took 108 s in the background, in one run. Meanwhile proofs are longer.


Freeing 300,000 deleted versions, until every replica had erased them, took 103 s in one run of `compare deleting` with 0.6's code.


## Feeds

With 220,000 records in its feeds, intake admits new packages 30 to 34 s after its first start, and 10 to 11 s after a
restart: `python -m bench.feed`, with 0.3.0 and the whole cluster on one busy machine.

## A mirror

Every install is from a fresh machine, with TLS and new connections: keel's client chooses its own, and a tuned nginx gets 16. Kernel TLS is not used.
These machines prefer P-384, which makes each handshake costly: see [Sizing](../docs/performance.md#sizing).

| | | Goal |
|---|---|---|
| Installs a second on one core, of 700 files and 24 MB: `target core` | 24.3 (23.0-24.8), and 9.9 at nginx. [OpenSSL 3.6 adds 10 to 22%](a-saturated-mirrors-loop.md#one-core-at-real-sizes) | 40: missed |
| CPU for a file of up to 16 kB, as a share of nginx's: `compare cpu --versions 20000 --lockfiles 100 --tls true --seconds 2` | 0.52 (0.51-0.72) | 0.25: missed |
| The same for npm's mix | 0.77 (0.66-0.80) | 0.5: missed |
| The same for wheels of 1 to 32 MB, [on a busy machine](a-swarm-for-each-site.md#a-mirrors-cpu-for-wheels) | 1.38 (1.29-1.46) | 1: missed |

The first two rows of CPU are from a client that opened 18 connections, and are not measured with today's.

With 20 million files, in memory, an empty mirror serves after 59 s (56-66), against a goal of 60 (`compare large`). With 0.3.0 and 2 million versions, a cold install receives
455 bytes of metadata a file (`compare metadata`). Large files and several cores have been measured only with
[a lighter client](runs-mirror.md) than `keel install`.

## A gateway

With four workers, warm caches and no TLS, it serves 12,600 to 18,800 requests a second: 8 to 9 times Verdaccio's, and 20 to 26 times devpi's
(`compare gateway --rounds 1 --seconds 2.5`, three runs on 32 cores). Each write to the catalog makes it work its answers out again, which goes at 4,500 files or 1,600 listings a second.
The figures for files lack the wait for a mirror to record each download. On a busy machine, that wait [cut the lead over Verdaccio by 8 to 43%](the-gateway.md#recording-before-sending).

## A site

With [`KEEL_SITE`](../docs/sharing.md#within-a-site), the last of 100 machines has a new file in 1.4 to 1.8 times the time that one needs alone, and in 1.4 times with a tenth of them killed, paused or slowed.
That is `python -m bench.crowd local` with 180 MB and 200 Mbit/s, and the first version, which took 2.2 to 2.5 copies from the mirrors. The present one took 1.3, in two runs on an
overloaded machine. [The journal](a-swarm-for-each-site.md) has each run, and a simulation of 2,600.

## The fleet

A tenth of the fleet's mirrors and load on one machine, in six simulated regions 30 to 200 ms apart, with TLS and the client of `keel install`.
[bench/README.md](../bench/README.md#the-targets) describes each command, and the journal has [every run](one-connection.md#on-an-idle-machine) and
[the limits](measuring-the-real-client.md). A wait counts from the scheduled start until the verdict, and a failure is an infinite wait.

| Milliseconds | `target` | p50 | p99 | Goal |
|---|---|---|---|---|
| A cold install of up to 1,000 files, when calm | `calm` | 69 | 114 (111-123) | 30: missed. 150 |
| In a burst of 500 revocations and a rush, with two of 12 mirrors killed | `dead` | 77 | 148 (142-193) | 250 |
| With those frozen | `frozen` | 72 | 125 (119-133) | 150 |
| With those sending 1 MB/s | `slow` | 71 | 192 (188-211) | 200 |
| As the busiest region's mirrors are lost | `region` | 82 | 403 (391-412) | 500 |
| In the first 15 s with empty caches | `empty` | 72 | 217, in one run | 1,500 |
| From 500 revocations at once, under load, until a client holds them | `reach --lockfiles 100` | 525 | 626 (585-636) | 400: missed |
| With a sixth of the mirrors frozen | `reach-frozen` | 526 | 684 (683-717) | 2,000 |

But for `frozen`, `slow` and `reach`, those figures are from before today's [choice of mirrors](one-policy-for-choosing.md). With it, [one run each](one-policy-for-choosing.md#on-an-idle-machine-again) gave a p99 of 93 ms for `calm` and 122 for `flapping`, whose goals are 100 and 200.
The rest is measured by `python -m bench simulate NAME`, in one run each. [The simulator](a-simulator-of-the-fleet.md) is within 12% of real runs where links and timers decide, and too low in a burst of revocations.

| Simulated, in seconds | `simulate` | | Goal |
|---|---|---|---|
| p99 with a file of 2.5 MB, while the busiest region's answers stall | `region-stalled` | 1.0 | 1.5 |
| The same, while they carry 50 kB/s | `region-slow` | 1.0 | 1.5 |
| The slowest, behind one address whose connections may die | `dead-connection` | 0.6 to 1.0 | 1.5 |
| p99 of 32,000 fresh machines of one region that take 200 files of npm each within 6.4 s, in one run | `burst --full` | 2.7 | 5 |
| p99 in the other regions meanwhile | The same | 0.17 | 0.25 |

`reach-frozen` ran beside installs that opened 18 connections, and is not measured with today's. In one run, the last client took 6.5 s.

While the only replica that reaches a majority has an old log, writes go on through [relays between replicas](routing-around-cut-links.md). The longest wait of one was 4.1 s, against a goal
of 5 s (`target split`). That is one run of the relays' first version, on a saturated machine.

`target overload` offers two mirrors three times the 16 installs a second that saturate them, for 10 s. In one run they delivered 91% of that rate, against a goal of 90%, and refused none.
The p99 was 536 ms before, and 661 ms from 5 to 10 s afterwards. [Earlier runs](one-connection.md#on-an-idle-machine) guessed the rate, and gave 61 to 120%.
At five times the rate they delivered 46 to 61% and refused 40% of the installs, which misses the goal. Those were [three runs](a-saturated-mirrors-loop.md#results) on a machine whose host withheld CPU.
From empty caches on disks that take 2 s to sync, the slowest install took 0.54 s, in one run of `target slow-disks` with 18 mirrors.

When calm, half of a typical wait is the client's own CPU. At up to 2 million files a second no install failed, but the clients' machines ran out of cores: some installs waited 90 s, and waits were normal 36 s after the load fell.
[Where the time goes](where-the-time-goes.md) has each phase, a power cut of all replicas, and the earlier and worse runs.

After a leader is killed, the next write is saved in 1.20 s (1.14-1.43 in ten kills), and no install fails:
`python -m tests.faults.failover`, with 0.3.0 and five replicas on one busy machine.

## Images

A cold pull of 500 MB from 30 ms away takes 2.5 s in 20 layers and 2.4 s in one, against 1.3 and 4.2 s from `docker-registry` (`python -m bench compare images --megabytes 500`, with files in memory).
The hook adds 33 ms to a start, plus a round trip to a mirror (`python -m tests.containers.cost_of_hook`). All are medians on an idle machine.

## What nodes used in the whole fleet's run

115 empty mirrors all served within 135 s.

| | | Why |
|---|---|---|
| Replicas | 5, each with 4 cores, 16 GB and 40 TB | One used 0.15 of a core and 0.5 GB, and a whole core while it imported. Each holds every file, unless there are [object stores](../docs/operations.md#object-stores). Put the catalog (2 GB) and the log on an SSD. |
| Mirrors | 120, each with 4 cores, 8 GB and a 1 TB SSD | One used 0.3 of a core and 0.2 GB, beside its catalog, and about 0.55 at four times the load. A burst saturates one core, and TLS at 6 Gbit/s takes up to two more. A region of 20 caches up to 10 TB. |
| A mirror's network | 10 Gbit/s | With 30% of lockfiles from PyPI, its 2,100 files a second are about 2.3 Gbit/s, and 2.5 times that when it takes over a lost region. [Sites](../docs/sharing.md) can share about two thirds of those bytes. |
| Signers | 4 in each region, each with 1 core and 1 GB | One used 0.08 of a core and 40 MB. It stores nothing but its key. |
| A build host | A core for every 6 cold installs a second, besides the commands' own start and the trees | Machines with four cores for them finished 23 a second at the most. Beyond that, installs take turns. |
| Intake | 2, each with 4 cores, 8 GB and a 100 GB SSD | It took 1 GB of memory for a feed of 230,000 records. The disk has the catalog and the files that it is fetching. The second is a spare. |
| Gateways | 2 or more, each with 4 cores, 2 GB and 25 GB of disk | One for each 4,500 files a second, [its rate after a write](#a-gateway), and a spare. It caches 20 GiB. |
