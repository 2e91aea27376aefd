# Small files on a full link

## The problem

A mirror passed over a source of small files after 2 s without a whole file, or after one late probe. On a full link both happen to sound sources. Eight mirrors behind
200 kB/s had 64 connections across it, so a file of 30 kB took 10 s. Each then asked source after source for the rest, and a mirror that is not a file's owner fetched it for itself.

## Options

| | |
|---|---|
| Wait 8 s after any trickle | [Tried before](slow-and-partial-reach.md#a-first-attempt-at-small-files), and changed nothing. A file took longer than that, and reads gave up after 10 s. |
| Owners send a frame that says "still receiving" | Not built. It changes the protocol, and a liar can send it for ever. |
| Cancel a hedge that proves no better | Not built. A mirror that was asked goes on fetching. |
| While bytes come from others, try one replica before passing a source over | Kept. It is the trial that a trickle already led to. |

If nothing has come from anyone for 2 s, the link is not full, and all is as before. Otherwise the stalled orders go to one replica, in one request at a time. If that is fast it delivers them.
If it trickles too, the link counts as slow for 45 s, and silence is excused while anything arrives: for 25 s from another region, and for 120 s from a
neighbour that answers its probes. A neighbour sends a file only once it has all of it, and may have the whole backlog to fetch first.

## What each step gave

The figures are the bytes that crossed the link, in times the files' size. The last two columns are on simulated time (`tests/mirror/test_full_link.py`).

| | Real nodes, 300 of 30 kB | 300 of 30 kB, in pieces of 16 KiB | 100 of 150 kB |
|---|---|---|---|
| The trial, judged as each file ends | 3.0, and no install in 130 s | 1.6 | 25 |
| Judged by bytes, every 2 s | not run | 1.7 | 2.1 |
| An answer's head counts as flow, and a slow link may be quiet for 15 s | 1.7, all in 79 s | 1.05 | 1.26 |
| Neighbours get 120 s and not 25 | 1.1, all in 53 s | 1.05 | 1.26, and 1.25 in four batches, which had been 15 |

The simulation first missed what real nodes showed. A client asks in four batches, so there were four times as many connections as we had assumed.

## What is left

A client still refuses if none of its files ends within its timeout, since mirrors pass small files on only whole. With 64 connections on this link, that is when
all are over about 90 kB, by arithmetic. The mirrors now finish such a fetch with little waste, so a later install works. Keeping the first alive would take a new frame.
