# Needless hedges and handshakes

With slow mirrors, p99 was 382 ms against a goal of 250. We guessed that CPU was the limit. The client's profile was flat, and traces of each install's
hints, bytes and hedges showed wrong decisions instead.

**The rule.** A pace needs two reads of one answer. A mirror is as near as its region's nearest. A mirror that is behind opens no further connections for the time, within a limit.

| What a trace showed | Change |
|---|---|
| An answer's first bytes were divided by the time since boot, so a well mirror seemed slow and was hedged | They give no pace |
| A client that lagged read 16 kB at a time for 300 ms, and blamed itself | Three small reads in a row end that excuse |
| A stalled mirror or a full link passed for distance, which cost 7 to 10 connections and ten round trips of patience | A neighbour's hint settles the distance |
| Only one part of an install could leave a slow mirror each second: 2.6 s in all | The others follow one that has won its trial |
| A hint lay unread for 30 ms | The race looks every 10 ms while it awaits them |
| A neighbour said "busy" after 250 ms of work, so the hedge went to another region | That takes 500 ms, or a queue |
| Installs had their files, and waited 100 to 150 ms for the time. Overlapping batches of nonces each need new connections | A batch waits up to 60 ms for the signers' last answer, and while callers queue, 500 ms for the replicas' |
| An install asked the time twice, probably since a new agent had saved a bound meanwhile | A nonce of the last second will do |

## On an idle machine

`bench target slow`, in turns, on 32 cores of AMD EPYC, with the new seeds 31 to 33. The changes were not timed apart. No run broke P5, and only the old code's second had a saturated harness.

| ms | `666948e4` | `e09550f1` |
|---|---|---|
| p50 | 85, 94, 81 | 73, 73, 83 |
| p99 | 394, 373, 385 | **229, 219, 227** |
| The longest | 1,012, 1,526, 503 | 409, 264, 270 |

One run each of `a6c7ee44` with seed 34 gave p50 and p99 of 72 and 124 for `calm`, and 491 and 656 for `reach`: no gain. `frozen` gave 111 and **266**, which is worse than the earlier 172.
Its harness was saturated, with waits of 59 ms for a core, and the host withheld 26 s of CPU from it and the overload run before it. It was not repeated.

## Overload: a better share of less

| `bench target overload`, in turns | `666948e4` | `a6c7ee44` |
|---|---|---|
| Goodput, % of capacity | 78, 96, 112 | 112, 128, 116 |
| Capacity, installs a second | 15, 15, 15 | **10, 9, 11** |
| Their product | 12, 14, 17 | 11, 12, 13 |

So this does not meet the goal: the share rose because the estimate of capacity fell, and with it the load that was offered. The cause is not established. The later commit also has
each install report its packages, which is a further request, and the mirror first learns the lists just while capacity is measured.

Waiting for the replicas' last answer is not the cause. On a shared machine, with reports on both sides, it took goodput from 64 and 79% to 92 and 105%. Capacity was 6 in the first run of each.
Also waiting 3 s, not 0.6, before asking peers for the time gave 118% in one run. That is not kept, since it delays a region that is cut off.

## The client's CPU

For 700 small files and a configuration of 120 mirrors, an install's CPU fell from 109 and 110 ms to 93 and 91, in turns on a shared machine, as medians of 15. The configuration is
now parsed by `rtoml`, its addresses are checked once, and names are hashed in C. One file alone took 46 ms, so a median of 30 is out of reach for a new process.

## Listeners

One round of `compare listeners` on a shared machine gave one mirror 3,333 listeners, its share of 200,000. An install's median and longest wait were 98 and 140 ms when quiet, 103 and 126
during revocations, and 101 and 185 while all connected, which took 24 s.

## Left to try

A neighbour with a queue of 50 ms is still passed over for another region, and a hedge receives a proof that the client already has.
