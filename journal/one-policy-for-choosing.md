# One policy for choosing mirrors

## The problem

A dead or frozen mirror cost little, but whatever was slow and alive trapped a client. Beside a healthy region 30 ms away, `bench target` gave 14 s for `region-stalled`, 24 s for
`region-slow` and 15 s for `dead-connection`. On virtual machines at the fleet's size, 84% of calm installs dialled a second mirror for nothing.

| Cause | How we knew |
|---|---|
| The nearest mirror that gave a hint was always next, so all 20 of a slow region were tried, ever more rarely | A tester's check, and the code |
| Any file over 1 MiB stayed in its region while a mirror gave hints | The same |
| A hedge went only to another address | The same |
| An answer's first bytes were divided by the time since boot, and a mirror's queue passed for distance | Traces of an earlier attempt, at `0c57657a` |

## The rule

A place is judged by when it should finish: round trips, the bytes that are left, the load in its hint, and the time that this machine has just lost in its region. The best one gets an attempt once it
should beat all that are running, and each attempt is paid for: four places at once and then one a second for a job, and growing pauses for a machine's trials and second connections.
Before a refusal every place is still tried. [The specification](../spec/protocol.md#choosing-a-mirror) has the numbers.

`policy.py` takes events and gives effects, and reads no clock. `race.py` runs it in asyncio. A hint now tells how many downloads its mirror is answering, in bits that 0.5.0 does not ask for.

## Old and new in the simulator

[The simulator](a-simulator-of-the-fleet.md) was tuned on seed 0. These are seeds 7, 8 and 9, in ms.

| p99 | Old | New | Goal | Handshakes, old and new |
|---|---|---|---|---|
| `calm` | 96; 103; 102 | 96; 103; 102 | 100 | 1.00, 1.00 |
| `dead` | 121; 122; 122 | 111; 105; 116 | 150 | 1.00, 1.00 |
| `frozen` | 121; 122; 122 | 111; 106; 115 | 150 | 1.00, 1.00 |
| `flapping` | 115; 115; 119 | 111; 105; 113 | 200 | 1.00, 1.00 |
| `slow` | 193; 203; 198 | 154; 164; 158 | 200 | 1.08, 1.09 |
| `region` | 357; 361; 346 | 357; 360; 346 | 350 | 1.35, 1.39 |
| `region-stalled` | 14,210; 14,191; 14,208 | 1,162; 1,168; 1,163 | 1,500 | 2.94, 2.18 |
| `region-slow` | 52,513; 52,514; 52,517 | 1,434; 1,432; 1,434 | 1,500 | 2.17, 2.12 |
| `dead-connection`, the slowest | 2, 1 and 4 installs failed | 932; 637; 974 | 1,500 | 1.09, 1.10 |

| Each taken out by itself, seed 0 | Case | p99 without | With |
|---|---|---|---|
| Files of up to 16 MiB may leave the region | `region-slow` | 51,222 | 1,431 |
| Time lost on two mirrors counts against their region | `region-slow`; `region-stalled` | 1,946; 1,470 | 1,431; 1,162 |
| A job begins where another of the machine's jobs is doing well | `region-stalled` | 1,431 | 1,162 |
| A pace after 15 ms, and not 40 | `slow` | 177 | 152 |
| A start waits 5 ms and two round trips for its usual mirror's hint, and not 20 ms | `frozen` | 122 | 114 |
| A neighbour that was passed over is asked again | `slow`, the slowest | 411 | 173 |

A client behind its own link of 20 Mbit/s finds every mirror slow. Mirrors sent it 1.83 times the bytes that it wanted, and now 1.31, for three handshakes as before. At 100 Mbit/s neither policy tries a second mirror.

## On real processes

One run each on a separate idle 32-core machine, with seed 41. The old side is the same commit with the earlier policy. The harness called itself saturated in all but `dead-connection`.

| ms | Old | `5e2969ba` | Dials for an install |
|---|---|---|---|
| `frozen`, p99 | 142 | 133 | 1.32, 1.18 |
| `slow`, p99 and the slowest | 448, 1,222 | 235, 631 | 1.42, 1.17 |
| `flapping`, p99 | 261 | **450** | 1.32, 1.19 |
| `region-stalled`, p99 | not run | 1,914 | |
| `dead-connection`, the slowest | not run | 2,166 | |

`region-slow` was cut off by our own time limit. The traces of these runs led to two fixes, so **the figures are not those of today's code**, and that machine did not run it again.

- That commit took any lateness of a timer for a lack of CPU, and so put most hedges off, by up to 3 s.
- In `flapping`, installs went to another region, at 400 to 490 ms. We take it that their one neighbour had said "busy" for a moment. A busy neighbour with few downloads now comes first.

After both fixes, old and new clients took turns on [one virtual machine of a whole fleet](where-the-time-goes.md). They waited as long, and made 4.9 and 1.8 dials.

On a shared machine, with a few clients and five mirrors at home, the slowest of 24 installs in `region-stalled` took 1,207 ms, and 3,795 of 28 before the first fix.
A tester's checks with the real command, at `3c4d7202`, took 0.9 s over stalled links, 1.8 s over slow ones and 0.9 s behind a dead connection. They had taken 13, 51 and 16 s.

Today's code ran three small cases on four cores of a machine with a load of 80 to 120, so installs lacked CPU and held their hedges back. None broke P5, and the first two **missed their goal of 1.5 s** there.

| ms | Installs | p50 | The slowest |
|---|---|---|---|
| `region-slow`, with five mirrors at home | 99 | 889 | 3,590 |
| `dead-connection` | 258 | 497 | 2,843 |
| `burst`, with 51 fresh machines, files at a fifth of their size and 50 revocations | 67 | 1,162 | 2,671 |

## Where the time goes in a stalled region

From a trace of a real install of 342 files and one of 2.5 MB, with the next region 30 ms away.

| ms | Now | Floor |
|---|---|---|
| Waiting on the first mirror | 290 | 0, for a client that knew |
| Waiting on a neighbour | 320 | 0 |
| The other region: connecting, the request, and the proof's windows | 210 | 210: seven round trips |
| The large file, over two new connections | 350 | 90: three round trips on the first connection, whose window is open by then |
| The start and the verdict | 40 | |

Before, it took 14 s, since the large file waited at home until 40% of the timeout had passed.
The two waits are the price of not leaving the region for a miss, which is also a silence of a mirror that gives hints.

## The burst

32,000 fresh machines ask one region for 200 files of npm each, in 6.4 s. With its own installs that is 54 GB/s, and its 18 sound mirrors have links for 22.5.
The other regions ask for 7 GB/s, in lockfiles of npm too.

| `simulate burst --full`, in ms | Installs | Old p50, p99 | New p50, p99 | The slowest, old and new | Goal for p99 |
|---|---|---|---|---|---|
| Before it | 443 | 133, 171 | 132, 178 | 182, 185 | |
| In that region | 32,350 | 2,214, 5,936 | 1,701, 3,272 | 7,160, **8,475** | 5,000 |
| Elsewhere | 1,085 | 140, 4,742 | 140, **275** | 5,787, 571 | 250: missed |
| 10 s later | 1,205 | 136, 175 | 135, 173 | 897, 822 | as before |

That is one run each, with seed 0. The new one is of `5e2969ba`, whose bug with timers had no effect there. No install failed. Mirrors sent 1.12 and 1.00 times the bytes that were wanted, for 3.5 and 3.9 handshakes an install. The other regions have to carry over half of the crowd,
and their own installs share those links. Real mirrors let guests in last, which the model does not.

The steps were compared at a quarter of that size, with 30 mirrors. "Elsewhere" has only about 260 installs there, so its p99 is the third slowest. The last three runs ended with the burst.

| p99 in ms | In the region | Elsewhere | Handshakes |
|---|---|---|---|
| The earlier policy | 6,252 | 4,706 | 3.4 |
| Each machine takes the best other region, and avoids loaded ones steeply | stopped: loads passed 400 at home after 2 s, and little had left | | |
| Each takes the first other region in its own order, and gives up its request at home | 3,732 | 543 | 4.1 |
| And starts with the least loaded neighbour | 3,704 | 791 | 4.3 |
| And allows for a far mirror's round trips before it calls that silent | 3,816 | 446 | 4.1 |
| And a mirror counts no guests in its load, which is today's | 3,427 | 275 | 4.0 |

The best region is the same for everyone, so it fills next, and its own machines suffer. A guest stays for a second and takes little of the link, so counted guests made an idle region look full.
With a random region, none gets more than a fifth of the crowd, and a far one is worth it only once the wait at home is long. That is what makes the spill gradual.

## On an idle machine again

One run each, on 32 cores with seed 71. The cases of 25 s ran for 14.

| ms | 2787d8f7 | 312b98a0 | Goal |
|---|---|---|---|
| `calm`, p99 | 111 | 93 | 100 |
| `flapping`, p99. Its faults were up to 1.3 s late | 196 | 122 | 200 |
| `dead-connection`, the slowest | 658 | not run | 1,500 |
| `region-slow`, p99, with a saturated harness | not run | 1,703 | 1,500: missed |

The idle machine was not free again. So `region-slow` after the change below, `frozen`, `slow`, `region` and `region-stalled` have only simulated figures for today's code.

## A pause within the proof

On an idle machine `region-slow` took 1,703 ms at p99, against the simulator's 1,431. Its traces showed two waits of 250 ms, on the first mirror and on its neighbour, both within the proof.
That grace is for a miss or a queue, and neither explains a pause there on a mirror that has room. It is now 100 ms, if the mirror is not busy and answers under eight downloads.

| Simulated | Before | With room below 4 | Below 8. Kept | Below 16 |
|---|---|---|---|---|
| `region-slow`, p99 in ms | 1,431 | 1,009 | 956 | 956 |
| `region-stalled` | 1,162 | 1,008 | 1,007 | 1,007 |
| Bytes sent for each that was wanted, in three small bursts | 1.11, 1.17, 1.15 | 1.13, 1.18, 1.18 | 1.13, 1.20, 1.11 | 1.16, 1.21, 1.15 |

Clients behind their own links of 2 and 20 Mbit/s were not affected. Leaving a near mirror as soon as its round trip is longer than another region's gained under 7%, so that was dropped.

The whole burst ran again with room below 16 and requests of 2,000 files, on seed 7. None of 32,383 installs failed. Their p99 was 2,665 ms and the slowest 7,254. Elsewhere p99 was 174 ms, and 10 s later 157, as before the burst.

## Wrong guesses

- **A second connection whenever the first is slow.** Two tests that count bytes and requests failed: a miss or a full link is no dead connection. It now takes a silence where a mirror never pauses, or 2.5 s.
- **Health checks can go.** Without them, a machine that gets no hints picks a far region blindly. They stayed.
- **Giving up a crowded mirror is harmless.** A seeded test with one working mirror among liars failed 11 times in 600, where the earlier policy failed none of 300: the mirror was never asked again. It now counts as untried, and a job does this once.

## What is missed

- **It is larger.** The files that choose have about 1,180 lines, where they had 770. The events and effects take 100, and the rules for giving up and for busy fleets stayed whole, since P5 rests on them.
  It still samples its attempts' bytes on a timer, which slows from 5 ms to 250.
- **`region`** stays at 357 ms in the simulator, against 350. Finding the region, two handshakes, the request and five windows are nine round trips of 30 ms, and computing is 75 ms more.
  Eight connections in the place of four would save one, and double the handshakes of the region that has just taken over. Not built.
- **Files of PyPI's sizes** cannot meet the burst's goal. At 140 kB a file it asks for 140 GB/s, and the whole fleet's links carry 150, of which the mixed peak uses 35.
- **A file of far over 16 MiB** still waits for 40% of the timeout in a region that is stalled and gives hints. From outside, that looks like a region that is fetching its one copy over a full link.
- **A machine that is short of cores** tried every mirror at 40% of its timeout. That has [a design of its own](a-host-short-of-cpu.md).
- A hedge asked for the files in the same order as the first attempt, so both sent the same bytes. That, and `region`, were [taken up later](round-trips-to-another-region.md).
