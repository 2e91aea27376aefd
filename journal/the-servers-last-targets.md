# The servers' last targets

Five targets of mirrors and replicas were still missed. Each was profiled again, to see whether waste or the floor stands in the way.

| Target | Goal | Floor | Now | Tried |
|---|---|---|---|---|
| Goodput at five times the saturated rate | 90% | About 85%, [by count](#overload) | 66% (51-75): **missed** | 10 ms between handshakes gives 74% (55-78), and longer waits. Fewer hints would give 3% at most |
| Refusals then | None while the backlog fits the timeout | About 20%, since this backlog does not fit | 25% (21-28) | |
| The median wait 5 s later | Normal, 110 ms | The backlog lasts 30 s more | 368 ms (331-424): **missed** | The 40 ms between handshakes, which took it from 505 |
| 500 revocations until clients hold them, p99 | 400 ms | 165 ms of round trips, and 365 with [today's computing](#a-burst-of-revocations) | 561 in one new run, and 626 before: **missed** | Erasing later, which showed no clear gain |
| Installs a second on one core | 30 | About 44, for [the cipher, the handshakes, the kernel and the copies](#one-core) | 23 to 24: **missed** | Nothing new is short of a record layer of our own |
| A report's share of a small install's CPU | 3% | 5%, for an empty request | 6 to 7%: **missed**. It is 1.5% at real sizes | Nothing new |
| Revoking 150,000 versions | 15 s | 10 s of the leader's CPU, after 4 for reading the list and its targets | 17.8 to 23.2 s on a busy machine, from 22.1 to 33.6: **not shown**. It was 21 on a quiet one | [Tombstones in key order](#150000-versions) |
| An urgent revocation's longest wait meanwhile | 1 s | 0.3 s: two parts | 0.6 to 0.8 s in memory, as before. The 1.1 s were on a disk, which was not timed again | The same |
| `keel import`, files a second | 5,000 | 5,300, for the leader's 188 µs a file | 2,900 to 3,100 on a busy machine, before that change: **missed** | [Finding the files](#imports) takes 30 µs each, from 50, which should give 6% |

## Overload

`target overload --times 5` on a quiet machine, two at a time on 16 cores each, three times in turn. The harness called itself saturated: its installs waited up to 65 ms for a core, and began on time.

| Between handshakes, at most | 40 ms | 10 ms |
|---|---|---|
| Goodput, % | 55, 51, 75, 69, 68, 64 | 76, 78, 55, 72, 76, 67 |
| Refused, % | 21, 22, 27, 28, 23, 26 | 20, 19, 27, 27, 18, 24 |
| The median wait 5 s afterwards, ms | 365, 331, 424, 361, 371, 387 | 476, 505, 546, 526, 469, 507 |
| Its p99 | 565, 497, 906, 563, 638, 759 | 684, 740, 742, 775, 650, 725 |
| The slowest revocation, ms | 703, 610, 315, 488, 389, 410 | 526, 623, 693, 510, 596, 564 |

**The [40 ms](a-saturated-mirrors-loop.md) stay.** They earn no goodput, and may cost some. But new installs wait a quarter less in every run, and the wait is what users notice.

I expected wasted handshakes again, and counted every event of both mirrors. This is from a busy machine, with 16 busy loops and a rate of 9, so that the mirrors had 110 ms a second:

| A second | From 5 to 10 s into the surge | The 10 s after it |
|---|---|---|
| Handshakes, requests for files, and reports | 6.6, 6.4, 6.6 | 9.9, 9.9, 8.7 |
| Hints, and their ms | 645, 14.6 | 272, 8.8 |
| Callers accepted, and their ms | 51, 5.8 | 4, 0.9 |
| Applying, passing on and erasing one revocation, ms, in a second run | 14 | 1 |
| Polls, logs and other chores, ms, in that run | About 12 | About 12 |

**No handshake and no answer is wasted.** Once arrivals are normal, the mirrors deliver 110% of the rate. During the surge, two fifths of their time go to work that the installs which they serve do not cause.
An install takes 9.5 ms with its time and its report. The benchmark's mirrors have 200 ms a second, of which the revocations and chores take 26 and the arrivals about 30. That leaves 15 installs a second,
and those that are under way as the 10 s end do not count. Hence about 85%.

| Not built | It would save |
|---|---|
| Waiting clients double the gap between their hints | A fifth of the hints, so 3%. The runs differ by 20 |
| Hints in C | Little. By `perf`, most of a hint's cost is the kernel waking its asker, over loopback |
| One copy less of the tree's top, 4 MB, for each version | About 1% |
| Letting callers in by threes, to share a request for the time | Up to 8%, at the price of the waits above |

The surge brings 800 installs. In the 40 s until the last one's timeout, 19 a second are 760, and newcomers take 144 of those turns. So at this cost, about a fifth is refused in any order. A shorter surge, whose backlog fits, was not run.

## A burst of revocations

| Phase, from [the last trace](bursts-of-revocations.md#a-fifth-round) | Round trips, ms | Computing and syncs |
|---|---|---|
| A new writer has its leader confirmed | 90 | 30 |
| The leader checks and plans | | 82 |
| A majority has the entry | 30 | 10 |
| Two followers hear that, apply it, and send signatures | 30 | 40 |
| A mirror beside a replica applies it, and one behind that | 15 for the sixth region | 30 to 70 |

A profile of the leader over 30 bursts was flat again: no line of ours had over 4%. Applying an entry or a delta before its commit or its beat would hide about 45 ms of the 226 that are missing.
It changes when a version becomes visible, and was not begun so late.

Erasing the bytes begins with the beat, and was a tenth of the leader's profile. I had it wait after 100 revocations at once, as it does after 1,000, by lowering `FLOOD`.

| p99, ms | As it is | Erasing waits |
|---|---|---|
| `target reach --lockfiles 100`, on a quiet machine | 561. Two more runs hit my time limit | 590, 509, 504 |
| With 24 clients and 6 mirrors, on a very busy one | 841, 711, 503 | 572, 649, 572 |

That may be a gain of 50 ms, but these runs do not show it, and revoked bytes would stay longer. It was not kept.

## One core

On a busy machine, with 24.4 MB in 700 files, an install cost 38 ms: 14 in OpenSSL's writes, of which about 10 are the cipher, 4.6 in 1.4 handshakes, and 5.3 in the socket. Reading three large files and joining the small ones took 2.5.
The other 12 are the loop, five requests and the signed time, in lines of about 1% each. The goal allows 33 ms. Only a cipher with vector instructions saves that much, and this machine's OpenSSL has none.

## 150,000 versions

A trace of the leader, with 2.55 million files in memory, gave 21.6 s: 3.3 until the command had sent the list, 5.1 to read the targets on six cores, 7.2 for the tombstones and 5.7 for the pending rows.

**The tombstones were not in order.** Those of one version went together, at the place of the lowest, so that an interruption left no version half revoked. With 2.3 files to a version, over half were thus scattered,
and the last of the 20 parts took twice as long to apply as the first. Now all go in key order, and a version is marked with its first. The next leader closes each marked version, which revokes its other files.
It used to close none whose bytes an upstream had listed elsewhere meanwhile. That would now leave files allowed, so the mark also has the start of the version's keys. A successor of 0.5.0 ignores that part, and keeps that gap.
A test for this found [an older fault](bugs/interrupted-revocation-missing-from-log.md).

In turns, on six cores of a machine with a load of 30 to 90:

| s | Before | After | The change |
|---|---|---|---|
| Until the list is sent | 3.8, 4.0, 4.6 | 2.2, 2.4, 2.8 | Rare garbage collections, and no search for a pin in a package URL |
| Reading the targets | 4.3, 4.4, 11.0 | 5.9, 4.6, 6.9 | None. Both had their lower priority |
| The tombstones | 7.0, 7.4, 8.8 | 4.8, 4.6, 5.5 | Key order |
| The pending rows | 6.3, 5.3, 7.8 | 5.9, 5.4, 6.9 | The count of blobs decodes no stops, which was 4% of the leader's profile |
| **The whole** | **23.0, 22.1, 33.6** | **19.7, 17.8, 23.2** | |
| The longest urgent wait | 0.59, 0.69, 0.74 | 0.60, 0.67, 0.84 | |

The run on a quiet machine with a disk, where fewer pages should count for more, was lost to a time limit. My first version doubled the planning of a part, since each row looked its target up, out of order. The rows now carry all that they need.

## Imports

Of 9.6 s for 30,000 files, 1.4 passed before the first was read. Then the leader computed for 5.6 of 6.8 s, a quarter of it in the index of blobs, and the rest in a flat profile. So more batches at once cannot gain much.
Finding the files asked Maven about each, at several system calls. It now asks only about files that can have companions: 0.83, 0.90 and 0.96 s, from 1.36, 1.51 and 1.59.
