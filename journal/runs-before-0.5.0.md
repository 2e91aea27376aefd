# The figures on the way to 0.5.0

This is the performance page as it stood at 666948e4. It mixed figures of several releases, and has the methods and ranges of those that
were not measured again. "This release" means that commit. [The present page](../docs/performance.md) has the current figures.

All verification is on. A figure is the median of three alternating runs, with its range, on 32 cores of
AMD EPYC with Python 3.11, unless it says otherwise. Each command follows `python -m bench`, which
[bench/README.md](../bench/README.md) describes. The journal has the full runs of
[installers](runs-installs.md), [clients](runs-clients.md),
[mirrors](runs-mirror.md), [writes](runs-writes.md) and
[the fleet](runs-scale.md), and [what the fixes of 0.4.0 cost](what-the-fixes-cost.md). A figure is of this release
unless it names 0.3.0, which includes the commits that led to that.

## Installs

The whole of `keel install`, as a share of the installer's time from a warm nginx: `compare install`, on an idle machine. The client has four cores and
ext4, and is 30 ms away, with scripts off. It is told its mirror, which spares it a round trip. Cold is a fresh machine. Warm is a full store and an empty project,
6 s after the last tree was deleted, so the agent has had time for its [spares](../docs/install.md#the-store). That work is not counted: 2.1 to 2.7 s of CPU, with the agent's start.

| Against | keel, cold | Share | Goal | keel, warm | Share | Goal | Nothing to do |
|---|---|---|---|---|---|---|---|
| `npm ci`, 1,213 packages | 1.21 s | 0.078 (0.076-0.080) | 0.04 | 0.30 s | 0.023 (0.022-0.024) | 0.015 | 0.15 s |
| pnpm, the same project | 1.17 s | 0.73 (0.73-0.79) | 0.4 | 0.35 s | 0.59 (0.58-0.66) | 0.3 | 0.16 s |
| Bun, the same project | 1.05 s | 1.18 (1.13-1.24) | 0.8 | 0.27 s | 1.33 (1.15-1.52) | 0.8 | 0.12 s |
| uv, 155 wheels | 1.64 s | 0.99 (0.95-1.03) | 0.6 | 0.27 s | 0.77 (0.73-0.83) | 0.5 | 0.12 s |

These are medians and ranges of three runs with `--rounds 1`. npm's row and the figures without an agent are from before [the store kept tarballs](tarballs-as-the-store.md#on-an-idle-machine). No goal is met yet, nor that of 0.09 s with nothing to do. A warm install without an agent or spares (`--no-agent`)
takes 0.073 (0.069-0.081) of npm's time, and 4.4 (4.3-5.0) times Bun's. With `--scripts`, 0.4.0 took 0.38 (0.36-0.41) of npm's time cold, and 0.44 (0.43-0.46) warm.
In 0.3.0, a cold install took 0.17 (0.14-0.17) of pip's time.

Under `keel run` (`--wrapped`), pnpm takes 2.29 (2.27-3.21) times as long cold and 2.46 (2.41-2.50) warm, and uv 1.66 (1.39-1.98) and 1.29 (1.12-1.66).
In 0.3.0, `keel fetch` of one or twenty files took two to three times as long as curl (`compare fetch`).

With time signers, a fresh machine waits for no other region, also behind a paused or cut-off mirror. With all
replicas killed, the first refusal came after 84 s: one run of `compare fresh` with 0.3.0, in six simulated regions.

### Projects that were not tuned to

`compare install --size NAME`. Rows marked * were measured as above. The others are from before the last changes to cold and warm installs, and five such comparisons shared one machine and its disk, with four cores for each client. The warm figures of
Docusaurus and MLflow are of two runs. Before a warm install of wheels, the agent had spent about 1 s of CPU.

| Project, against | Cold | Share | Warm | Share | Nothing to do |
|---|---|---|---|---|---|
| Docusaurus, pnpm | 1.52 s | 1.00 (0.87-1.03) | 1.04 s | 1.73 (1.64-1.82) | 0.18 s |
| Nest, pnpm * | 0.82 s | 0.95 (0.88-0.95) | 0.21 s | 0.78 (0.71-0.78) | 0.12 s |
| Astro, pnpm | 1.07 s | 1.06 (0.85-1.26) | 0.37 s | 1.60 (1.41-1.69) | 0.10 s |
| ...at 1 Gbit/s and 1 ms, where the wire needs 0.35 s | 0.96 s | 0.99 (0.77-1.04) | 0.38 s | 1.41 (1.33-1.48) | 0.09 s |
| MLflow, uv | 1.42 s | 1.14 (1.13-1.14) | 0.71 s | 4.42 (4.21-4.63) | 0.06 s |
| Prefect, uv * | 0.83 s | 1.23 (1.20-1.46) | 0.18 s | 1.40 (1.39-1.54) | 0.07 s |
| ...with `--compile` | 2.77 s | 1.00 (1.00-1.16) | 0.62 s | 0.28 (0.27-0.35) | 0.15 s |
| Streamlit, uv | 1.11 s | 1.01 (0.99-1.14) | 0.20 s | 2.32 (2.12-2.88) | 0.09 s |
| ...at 1 Gbit/s and 1 ms, where the wire needs 1.02 s | 1.77 s | 1.23 (1.20-1.28) | 0.14 s | 1.72 (1.71-1.79) | 0.06 s |

## Cold builds

Seconds under `keel run` on a fresh machine, with the agent's start, and from nginx: `compare maven`, `golang` and `cargo`, with
0.3.0 on an idle machine. The packages are made up, and 30 ms away. A build's download is what it takes longer than from a warm
cache without keel, and the goal is half of nginx's. Only Cargo's nginx has TLS, which costs it a round trip, and HTTP/2.

| | nginx | keel | The download, as a share of nginx's |
|---|---|---|---|
| `mvn compile`, 240 libraries | 32.7 | 6.8 | 0.13 (0.12-0.13) |
| Gradle, the same libraries | 17.2 | 14.0 | 0.62 (0.61-0.68): missed |
| Gradle, with a lockfile | 16.4 | 13.6 | 0.65 (0.63-0.69): missed |
| `go build`, 150 modules, with `GOMAXPROCS=4` | 5.5 | 2.0 | 0.34 (0.33-0.36) |
| `cargo fetch`, 300 crates | 2.1 | 3.8 | 1.86 (1.85-1.98): missed |
| `cargo fetch`, with a lockfile | 1.9 | 2.6 | 1.37 (1.36-1.40): missed |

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

## Feeds

With 220,000 records in its feeds, intake admits new packages 30 to 34 s after its first start, and 10 to 11 s after a
restart: `python -m bench.feed`, with 0.3.0 and the whole cluster on one busy machine.

## A mirror

Every install is from a fresh machine, with TLS and new connections: keel's client chooses its own, and a tuned nginx gets 16. Kernel TLS is not used.
These machines prefer P-384, which makes each handshake costly: see [Sizing](../docs/performance.md#sizing).

| | | Goal |
|---|---|---|
| Installs a second on one core, of 700 files and 24 MB: `target core` | 17.6 and 18.0 in two runs, and 7.4 and 6.7 at nginx | 40: missed |
| CPU for a file of up to 16 kB, as a share of nginx's: `compare cpu --versions 20000 --lockfiles 100 --tls true --seconds 2` | 0.52 (0.51-0.72) | 0.25: missed |
| The same for npm's mix | 0.77 (0.66-0.80) | 0.5: missed |
| The same for wheels of 1 to 32 MB, [on a busy machine](a-swarm-for-each-site.md#a-mirrors-cpu-for-wheels) | 1.38 (1.29-1.46) | 1: missed |

On another machine of the same kind, nginx served 10 a second. The first two rows of CPU are from a client that opened 18 connections, and are not measured with today's.

With 0.3.0 and 2 million versions, on a busy machine, an empty mirror serves after 44 s (`compare empty`), and a cold install receives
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
| With those frozen | `frozen` | 91 | 172 (172-200) | 250 |
| With those sending 1 MB/s | `slow` | 85 | 382 (376-397), in [four runs](tracing-the-slowest-installs.md#a-slow-mirror), three with a saturated harness | 250: missed |
| As the busiest region's mirrors are lost | `region` | 82 | 403 (391-412) | 500 |
| In the first 15 s with empty caches | `empty` | 72 | 217, in one run | 1,500 |
| From 500 revocations at once, under load, until a client holds them | `reach` | 516 | 639 (572-683) | 500: missed |
| With a sixth of the mirrors frozen | `reach-frozen` | 526 | 684 (683-717) | 2,000 |

`reach` and `reach-frozen` ran beside installs that opened 18 connections, and are not measured with today's. In one run of `reach-frozen`, the last client took 6.5 s.

While the only replica that reaches a majority has an old log, writes go on through [relays between replicas](routing-around-cut-links.md). The longest wait of one was 4.1 s, against a goal
of 5 s (`target split`). That is one run of the relays' first version, on a saturated machine.

`target overload` offers two mirrors more than they can serve. Its harness reported itself saturated in every run: installs waited about 30 ms for a core at p99.
Its client asked for the time and for hints more often than today's.

| For 10 s | Goodput | Refused | p99 before, ms | p99 from 5 to 10 s afterwards |
|---|---|---|---|---|
| Three times capacity | 98% (61-120) | None | 414 (231-448) | 519 (513-791) |
| Five times, in one run | 80% | None | 310 | 418 |
| Goal | 90%: missed in two of the four runs | None | | As before: missed |

On many machines, 120 mirrors and 4,000 clients missed these goals in [one run](runs-on-many-machines.md#a-tenth-of-the-load-on-120-mirrors) at a tenth of the load, with a saturated harness.
The p99 was 262 ms when calm, 633 as a region was lost, and 1,199 with 12 mirrors frozen. The last includes a second that the benchmark's client waited, and `keel install` does not.

Earlier runs on many machines had a client that opened 2 connections, so their waits and capacity do not hold for `keel install`.
[A tenth of the fleet](runs-a-tenth-with-signers.md) on 18 machines broke no promise, with 0.3.0. [The whole fleet](runs-scale.md#the-run) has run once, on
1,000 machines with an early form of 0.3.0: 40,000 clients, 120 one-core mirrors and 250,000 files a second. No valid install failed, but the final
audit flagged one replica as lacking 81 files.

With a majority of replicas down for 110 s, 120 mirrors and 4,000 clients on six machines recovered: from 10 s
after writes resumed, none of 2,778 installs failed. During the outage the busiest mirror machine averaged 61% of its CPU, and
reached 79% for 5 s. That is [one run](searching-by-datagram.md#on-six-machines) with 0.3.0.

After a leader is killed, the next write is saved in 1.20 s (1.14-1.43 in ten kills), and no install fails:
`python -m tests.faults.failover`, with 0.3.0 and five replicas on one busy machine.
