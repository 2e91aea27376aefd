# Work that waiting causes

**The rule.** A node that is kept waiting adds no work in proportion to the wait, for itself or for others.

## A starved fleet

`python -m bench target starved` puts 21 nodes on one core beside 90 busy loops. Each gets 0.35 s of CPU in 40 s, and 40 fresh machines fetch ten files.
I logged every request and dial of every process. The runs were on a busy machine, and each row adds one change. The last two of the last row also had the new choice of mirrors.

| | Refused, of 40 | Median, s | Mirrors' dials: begun, finished |
|---|---|---|---|
| Before, in earlier runs | 12 to 15 | | 24 and 5 for each install |
| A handshake outlasts its request | 13, 6, and 23 with the log on | 33 to 39 | 458, 115 |
| Timers stretched by the wait for a core, up to 10 times | 0 | 23 | 215, 150 |
| By its square, up to 30 times. Kept | 0, 0, 0, 0 | 10, 14, 14, 12 | 100, 99 |

**Dials.** A request used to cancel its dial when it gave up, after the peer had perhaps done the handshake. Now a connected dial goes on, and its connection serves the next request.
While a peer keeps one waiting for over 1 s, all requests share it, and another begins only after 5 s. A dial that has not connected is still cancelled, since the kernel would retry it ever more rarely.
Replicas' links and writers keep the old way, because their next dial may take another route.

I had expected that to be enough, since a sketch of it had passed three runs. It was not. The log showed why: of about 1,300 requests that mirrors made, 620 were polls for status, health and popular files,
and 52 feeds ended or timed out and were followed elsewhere, over a new connection.

**Timers.** Slowing each poll and lengthening each deadline would take a dozen changes, and miss the next one. So the event loop of a mirror or signer does it: it reads from the kernel how long it
waits for a core each time, and above 50 ms it stretches every timer, by 20 s at most. A paused process waits for no core, so it is not affected. Replicas are left out, since their timers elect leaders.
As the polls thin out, the process needs less than its share and gets its core at once, so the stretch settles by itself.

## Slow disks

A cache does not sync what it adds, but it syncs an erase, in the same thread and under the same lock. `target slow-disks` had no revocations, and delayed only Python's own syncs. It now has both.

- Readers wait 0.1 s for a write, and then get the bytes from memory. So with a sound disk nothing changes, and whoever has a file can count on the mirror having it.
- Beyond 64 MB they wait again. Dropping the write was the alternative, which would turn a slow disk into load on the replicas.
- A large file's last byte waits for its hash, and no longer for its place in the store.
- A mirror whose catalog is behind, as a slow disk makes it, waited 1 s for the asker's version. It now does only if it does not know some digest.

On an idle machine, one run each of `target slow-disks --home-mirrors 8 --seconds 18`: the median fell from 1,385 ms to 81, and the slowest from 10,152 to 541. The goal is 2,000.
On eight crowded cores, with 43 nodes on three of them, one run of the new code still took 18 s at worst, and a smaller one 1.3 s.

## Empty mirrors

In [the whole fleet](where-the-time-goes.md), 120 empty mirrors all copied the catalog from the five replicas, so none had it within four minutes. A node whose loop is taken up by two copies now turns further mirrors away,
and those find a peer that has finished. It counts only copies that do not wait for their readers, so slow links lock nobody out, and it never refuses a restore or a backup.
The first mirror then served after 41 s and the last after 174, against about 330, on slower machines. The second run also had [a faster way to build the copy](../src/keelmirror/catalog/pipeline.py), and the two were not timed apart.

## Listeners

| Option for machines that last for one job | |
|---|---|
| No stream for the first minute | Not built. The gate learns of a stop from the stream, and a job's build can run for the whole of that minute |
| No stream where `CI` is set | Not built, for the same reason, and the variable says nothing of a machine's age |
| One stream for the first minute, or until it fails | Chosen. Such a machine costs mirrors two handshakes and not three, and half the pushes |

The price: if that one mirror is alive and cut off, the agent learns of a revocation only after its 11 s of patience. The bound of 90 s never rested on streams.

An agent also looked at each of its facts for every beat that revokes anything, and added up all its records. With 700 facts, a beat cost 1.85 ms, and 1.3 without the look. The sum was another tenth in a profile.

## Looking for a newer beat

While the authority is down, every install finds its beat overdue, and asked all 120 mirrors for a hint. That raised its CPU from 83 ms to 150. It now asks the first eight, which stand in every region, and eight at random.
In the next run the rise was from 98 to 119 ms. A refusal still rests on asking all.

## Five times the saturated rate: missed

`target overload --times 5` on an idle machine, in turns. Both commits had a fault in the new choice of mirrors that suppressed most hedges, which 4ae3c122 fixed.

| | Goodput, % | Refused, % | Median 5 s afterwards, ms | p99 then |
|---|---|---|---|---|
| 85a4261e without the changes to dials, timers, misses and listeners | 39, 71, 40 | 34, 23, 31 | 525, 474, 465 | 686, 767, 741 |
| 85a4261e | 77, 60, 86 | 20, 34, 18 | 526, 1,433, 449 | 855, 2,660, 688 |

The ranges overlap, and the changes were not timed apart. The goal is 90%. The surge brings 800 installs and 40 s at the rate serve 640, so a fifth cannot be served within the timeout, and that backlog is why waits are four times the normal 5 s later.

What stands in the way, from a profile on a busy machine: in the first 5 s the mirrors spent 36 ms for each install that they finished, and later 15. Handshakes with this machine's P-384 were a quarter of both, so about half of the early ones
served nobody. Hints were 6%. In one later run on four cores, after 4ae3c122, the installs that ended in the first 2 s had made 6.4 dials and 2.6 handshakes each, and those from 6 s on 1.0 to 1.5 dials and one handshake.
So the loss is in a surge's first seconds, before clients hear that the mirrors are busy. That run delivered 54%, with a saturated harness. [A later trace](a-saturated-mirrors-loop.md) found another cause.

## A burst of revocations: missed

`target reach` gave a p99 of 633 ms, and 647 without those changes, in one run each. The goal is 400. But 386 of those pass before the 500 revocations are saved, and 250 after, of which the links to the farthest region take up to 60.
They are one request and so few beats already. Pushing less often cannot gain there: the rest is [the leader's and the writer's](bursts-of-revocations.md#a-fourth-round).

Spread over 5 s, as in the whole fleet, the same 500 reach an agent as 30 beats. A longer gap between pushes would spare the harness, whose agents share cores, and delay every real machine. I left it.
