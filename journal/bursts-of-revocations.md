# Bursts of revocations

The goal: a connected client holds a revocation 500 ms after it was submitted, at the 99th percentile, in
bursts of 500 and 1,100. In the fleet one of 500 took up to 3 s to be saved, and nobody knew why.

## The trace

`python -m bench compare bursts` puts five replicas 30 to 200 ms apart, with TLS. On a shared machine, one
run gave 4.2 s to save 500 at once and 12.1 s for 1,100. Without TLS or distance they had taken 0.6 and 1.1 s.
On a quiet machine, all three runs ended with another leader.

| Stage | Cause | Change |
|---|---|---|
| Writer to leader | Each write opened a connection. A handshake costs the leader 3 ms and a revocation 0.3 ms: 78% of its samples were in OpenSSL | Revocations travel 100 to a request, each with its own outcome |
| The leader's loop | It started one handshake a turn, counted at `accept`. A crowd connects first and greets later, so one turn did them all | The kernel holds a caller until it has greeted |
| Planning | Each write copied the whole plan, in case it was rejected | An undo log |
| Replica to mirror | A pause of 100 ms after each update | 20 ms after one that stops something |
| Mirror to client | A pause of 250 ms after each urgent push | 40 ms, or eight times what the push took, up to 250 ms. After a run of 100 it is four a second again |

The second row matters even with the first, since separate commands cannot share a request. With 1,100
connections at once, the leader's longest stall fell from 2.3 and 2.6 s, with an election each time, to at
most 0.14 s in four tries (shared machine). Such a crowd still takes 5 to 7 s.

We did not run 1,000 machines again. Their 6.3 s was counted from the saving, with
[saturated mirrors](a-thousand-machines.md#the-burst), which this benchmark does not have.

## Results

Commit `5917061`, three runs on six cores of a quiet machine. The p99 in ms:

| Revocations | Saved | A client holds it | Before, one shared run: a client holds it |
|---|---|---|---|
| 10 in 5 s | 140, 126, 115 | 308, 287, 235 | 499 |
| 500 in 5 s | 200, 198, 205 | 320, 365, 305 | 625 |
| 50 in 5 s, a new writer each | 243, 272, 293 | 371, 425, 404 | not run |
| 500 at once | 329, 291, 318 | 488, 476, 496 | 4,616 |
| 1,100 at once | 488, 492, 515 | **713, 651, 700** | 12,249 |

**1,100 at once misses.** The leader needs 370 ms of CPU for them, spread over planning, applying and
answering, and then a replica and a mirror apply them in turn. The leader was in the best-placed region, and
earlier publishes had opened the links' congestion windows. Each mirror had one client.

The quicker pushes cost an agent up to 25 beats a second for the first seconds of a burst, where it had four.

## A second round

The leader's profile was flat, at about 0.1 ms to check and plan each write, so we left work out:

- A writer that reached the leader within 120 ms sends up to 1,500 in one request. Eleven requests had cost
  eleven handshakes, and the first one's entry held up the rest for a round trip. A distant writer still sends 100.
- The revocations of one request share their lines of the audit log. Each had added a third leaf, in a bucket
  of its own, on every node.
- A digest needs no look-up before it is revoked, and each write had slept once for a time slice that had begun
  before its task did.

Commits `8090cbf` and `19b169a` in turns, on a quiet machine with 32 cores. The changes were not timed apart.

| p99, ms | Saved, before | After | A client holds it, before | After |
|---|---|---|---|---|
| 10 in 5 s | 126, 114, 108 | 162, 160, 130 | 301, 235, 249 | 332, 327, 309 |
| 500 in 5 s | 190, 201, 196 | 197, 194, 192 | 348, 306, 328 | 389, 386, 367 |
| 500 at once | 275, 271, 323 | 257, 255, 273 | 488, 410, 486 | 451, 445, 450 |
| 1,100 at once | 481, 596, 475 | 361, 381, 428 | 686, 675, 651 | **561, 578, 562** |

The leader's CPU for 1,100 fell from 351 to 225 ms, and they still miss. Under light load the median until a client
holds one rose by about 45 ms, while that of saving did not. The next round found why.

## A third round

All on a shared machine, with a load of 30 to 60 on its 32 cores.

**The 45 ms were chance, and the chance was a fault.** We suspected the new HTTP client of leaving Nagle's
algorithm on. It does not, under either event loop. Run side by side, `8090cbf` was as slow as the later code
(medians of 259 and 248 ms). A trace then showed three of five mirrors following a replica in another region. A
feed moved on whenever its source failed, and never came back. The benchmark restarts all nodes and pauses
leaders, so each run drew its own sources. In use, one restart of a replica would have done the same, for good.

Now a feed on any other source asks its first choice twice a second whether it is well, and then returns. If
that leads nowhere, it stays away twice as long each time, up to six periods. Mirrors behind relays used to
return after a fixed 30 s, well or not, and share this now. Regions with one or two mirrors had also chosen their
replica by its place in the list, not by its region.

| Median, ms | Before | After |
|---|---|---|
| From saved until the client in the leader's region holds it | 167 | 84 |
| From submitted until any client does | 248 | 184 |

**A burst often left in two requests.** The writer sent what had come in its first turn of the loop, and the
rest 20 ms later. Both then waited for the same search for the leader, and the second for the first one's entry:
a round trip to a majority. The writer now finds the leader first, for at most 120 ms, and then looks what has
come. Ten bursts of 1,100 each, in two clusters at the same time:

| | Before | After |
|---|---|---|
| Bursts in one request | 2 | 10 |
| p99 until a client holds it, ms: median and range | 536 (437-945) | 381 (362-504) |

A writer that knows its leader still sends the first of a burst at once, so the rest can wait for that entry.
Only a leader with two entries under way could avoid that, and we have not built one.

Then on a quiet machine with 32 cores, at `e51a618`, with a new cluster for each of three runs. No older commit ran beside it.

| ms | Saved, p99 | A client holds it, p50 | p99 | The leader's CPU |
|---|---|---|---|---|
| 10 in 5 s | 126, 113, 151 | 162, 162, 171 | 222, 207, 304 | 368, 319, 368 |
| 500 in 5 s | 188, 198, 195 | 213, 216, 217 | 317, 314, 321 | 1,565, 1,703, 1,770 |
| 50 in 5 s, a new writer each | 211, 257, 230 | 217, 230, 217 | 358, 354, 359 | 1,041, 1,097, 958 |
| 500 at once | 249, 252, 224 | 334, 323, 297 | 346, 337, 316 | 143, 130, 118 |
| 1,100 at once | 403, 396, 476 | 427, 453, 497 | 444, 466, **509** | 228, 240, 295 |

Clients hold them 70 to 110 ms sooner than at `19b169a`, by the medians of the p99. Saving 1,100 is no faster: 403 ms, where it was 381.

## Not chosen

- **Joining the revocations into one write.** It needs no new field, but one unlisted target would void the
  rest, and no caller would learn what its own had changed.
- **A few connections with a queue.** Each write would wait for earlier ones' round trips.
- **Larger requests from afar.** A hundred fit TCP's first window, so a distant writer waits for no slow start.

A first version of the benchmark made 500 new writers in 5 s. They took over 20 s before and after, with the
leader busy for a fifth of that, and each shakes hands with all five replicas. We took the one generating
process for the limit, without proving it, and cut that phase to 50.

## A fourth round

`python -m bench target reach` sends 500 at once. With a majority 30 ms away, the links need 60 ms from the leader to a signed beat. We traced each replica, and found four causes:

| Cause | Change |
|---|---|
| Each write of a burst made up to five plans, and looked up its token again. Checks added since 0.3.0 had each brought one | They share what they read in one turn of the loop |
| A write that had rested for its time slice missed the others' entry, and all answers waited for a second one | It rests only between its ops |
| On a busy machine a near leader seemed distant, and got five requests and two entries | Always one request. A new connection costs as many round trips as slow start |
| A reply's last frame came before its end, so the reader could drop the connection. That also hit the replicas' connection for large messages, which 0.3.0 did not have | One write for both |

Three runs each, in turns, on a quiet machine with 32 cores and with the trace on. The harness called itself saturated in all.

| Milliseconds | `06bb445c` | `f5729fa2` |
|---|---|---|
| From the request until planning begins | 120, 93, 98 | 58, 53, 33 |
| Until the leader has the beat | 326, 247, 280 | 241, 234, 212 |
| From submitting until clients hold it, p99 | 720, 631, 669 | 611, 663, 629 |

The first row is the first change alone. The second and third causes showed only in traces on a busy machine, and the fourth was not timed. 0.3.0 was not run beside them.

What is left at the leader is 50 ms of planning, with a flat profile, and 35 ms of applying. Applying an entry while its commit is under way would hide about 25 ms, and was not built.
Mirrors then needed 25 to 150 ms to commit, and a new writer needs three round trips to have its leader confirmed.

## A fifth round

A trace of every node, with 60 clients and data in memory, gave a p99 of 472 ms:

| Until | ms |
|---|---|
| A new writer has its leader confirmed: three round trips of 30 ms, and ten handshakes | 120 |
| The leader has checked the 500, and planned them | 165, 202 |
| It has committed and applied them | 242, 268 |
| The replicas have a beat | 311 to 326 |
| Mirrors beside a replica have applied it, and those behind them | 341 to 382 |
| The mirror of the sixth region has | 453 |

The sixth region has no replica. Its relays chose theirs by a hash of the address, and so could follow one 200 ms away, beside one at 30. They now take the two nearest, by the round trips that they already measured for misses.

Three runs each of `target reach --lockfiles 100`, in turns, on a separate machine where all nodes shared one disk. The later commit also had [a mirror's smaller changes](a-saturated-mirrors-loop.md#smaller-changes).

| p99, ms | Before | After |
|---|---|---|
| 1,200 clients | 679, 757, 634 | 636, 626, 585 |
| 120 clients, and a fifth of the installs | 567, 593, 554 | 519, 550, 476 |

**The goal of 400 is missed.** About 100 ms go with the larger load, whose agents share cores. The links alone take 165: 90 to find the leader, 60 to a beat, and 15 to the sixth region.
The rest is one chain of computing and syncs, in which the leader, a replica and a mirror each work through all 500. The leader's 80 ms have a flat profile. Staging an entry before its commit, and a delta before its beat,
would hide about 20 ms each, and neither was built.
