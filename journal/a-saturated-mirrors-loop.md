# A saturated mirror's loop

## The problem

At five times the saturated rate, mirrors delivered 60 to 86% of that rate, against a goal of 90. [I had blamed](work-that-waiting-causes.md#five-times-the-saturated-rate-missed) handshakes that served nobody.

## Where the CPU went

Sampling profilers told little, since they count the wait for a core. So I added up the thread's CPU time for each step of each task and callback. In `target overload --times 5`, on a busy machine, a mirror has 100 ms a second:

| In the surge, ms a second | |
|---|---|
| Answering, with encryption and the socket | 25 |
| Handshakes, with this machine's P-384 | 21 |
| Hints, and accepting callers | 18 |
| Asking the time | 8 |
| Repair | 3 |
| One revocation a second | 4 |
| The loop, logs and other chores | 21 |

An install alone costs 9.5 ms, of which 5.8 are the handshake, the cipher and the socket. It cost 17 in the surge.

## The cause was latency

Goodput ranged from 43 to 90% between runs that refused about as many installs, so CPU could not be all. A count showed that nearly every handshake led to a request for files.
But each install then waited about a second for its signed time, which the replica had given in a millisecond.

Fetching the time takes some 16 turns of the loop. The acceptor let the next caller in after 10 ms of other work, or sooner if the loop was idle. An install is about 10 ms of work, so the loop was never idle,
and each of those turns waited for another install's handshake or files: it made 44 turns a second. After a second a client doubts its beat, so half of them also asked again.

**The rule.** A mirror lets the next caller in once its loop is idle, or after 40 ms of other work. Replicas keep 10 ms.

| One run each, on a busy machine | 10 ms | 40 ms |
|---|---|---|
| An install's wait for the time, ms | 700 to 1,200 | 40 to 290 |
| Further requests for a beat, in the surge | 42 | 0 |
| Installs that ended in each of the first four seconds | 2, 2, 4, 8 | 4, 9, 10, 11 |

The price: a process whose loop never rests, as under large downloads to fast readers, lets in about 25 callers a second, where it let in up to 100.

## Smaller changes

- Each hint, and each answer's header, summed a figure over 1,024 possible processes. The table now has a row for each real one. That was 3% of a calm mirror's samples.
- Repair waits while a mirror is busy, and the scrub takes one step in ten.
- An answer took ten writes, each of which woke its reader. The socket is now corked around runs of them, and a late time goes out with the answer's end.

## Results

`target overload --times 5`, in turns, on a separate machine of 32 cores that ran another benchmark on other cores. The harness called itself saturated in every run.

| | Goodput, % | Refused, % | Median 5 s afterwards, ms |
|---|---|---|---|
| Before | 43, 66, 75 | 39, 27, 29 | 539, 461, 520 |
| With the smaller changes, which were not timed apart, and the fewer hints that were [not kept](#what-was-not-kept) | 90, 58, 78 | 19, 18, 13 | 499, 494, 358 |
| Later code, with install reports, and without any of these changes | 48, 67, 53 | 46, 30, 34 | 585, 542, 589 |
| The same with them all, and the 40 ms | 50, 61, 46 | 40, 39, 39 | 513, 680, 488 |

In the first pair the other benchmark was an import, which ran longer beside the old code.

**The second pair shows no gain in goodput, and cannot rule one out.** Its host withheld 33, 17 and 41 s of CPU from the new code's runs, and 27, 0.4 and 2 from the old one's. nginx, which ran beside, took 126 to 133 ms for an install
in the former, and 128, 105 and 113 in the latter. The slowest revocation reached a client in 319 to 381 ms, from 586 to 945. In one run of the new code, an install that began over 5 s after the surge waited 20 s, as one does that falls into the backlog.
So the 40 ms rest on the trace above, and [a quiet machine](the-servers-last-targets.md#overload) has since shown shorter waits and no more goodput. **The goals are missed.**

## What was not kept

| | |
|---|---|
| Waiting clients ask a busy region for hints only once more | Hints in the surge fell from 12.7 to 10.7 ms a second. Most come in an install's first second, about four to each mirror. It was also a slip: I had meant to double the gaps |
| Holding nonces back, to ask the time for several at once | Not built. It could save 7%, but waiting for the time was the fault above |
| Cheaper passes over an install's files | Not built. They take 1.8 ms, mostly in cache misses on the first touch of each file's objects |

## What stands in the way

The surge brings 800 installs, and each waits for at most 30 s. To refuse none, the mirrors must serve over 20 a second with their 200 ms, so under 10 ms each with all hints and chores. An install alone takes 9.5, and its report 0.8.
Waits cannot be normal 5 s later either: the backlog keeps a mirror running, and one that is always running waits behind the eight busy loops for each of its time slices.

## A calm mirror

In [the whole fleet](where-the-time-goes.md) a calm mirror used 28% of a core, and 77% of that was unexplained. `target resting` gives one mirror the same listeners, publishes and installs. It used 10 to 13% on a busy machine. By task, in ms a second:

| | |
|---|---|
| Hints for its listeners: 107 µs for each waking, since each finds the caches cold | 24 |
| Three installs: handshakes, answers and the time | 32 |
| The loop's own wakings | 13 |
| Pushing beats, and applying a publish a second | 12 |
| Watching the relays and signers, which is what an idle mirror does | 7 |
| Repair, logs and other chores | 14 |

So there is no one waste. The largest part is the price of leaving a frozen mirror within a second. I did not reproduce the rest of the 28%: those machines sent through tunnels on their own cores, and their larger caches kept the scrub running.
The table is from a run in which the sum over processes was already fixed. I have no quiet pair of runs for the whole.
A second socket for listeners' hints, read twenty times a second, would save about 2% of a core. It needs a flag in the question and a packet filter, and was not built.

Install reports cost 0.7 to 0.8 ms each, nearly all for the request. That is 7% of an install at a fiftieth of real sizes, and 2% of one of 24 MB.

## One core, at real sizes

**25 installs a second never became 22.** In turns on an idle machine, dc62284d gave 23.0, 24.5 and 24.0, and 2787d8f7 gave 24.8, 23.0 and 24.3. The 22 had been measured beside other work.

In the second pair of runs above, `target core` ran on other cores, with two Pythons. All its figures are low for the reasons given there:

| Installs a second | Without these changes | With them |
|---|---|---|
| The machine's OpenSSL 3.0 | 20.3, 22.6, 21.0 | 19.8, 18.9, 18.3 |
| As a multiple of nginx's | 2.78, 2.39, 2.41 | 2.61, 2.60, 2.42 |
| conda-forge's Python, with OpenSSL 3.6.5 and its default key exchange | 22.4, 26.6, 25.7 | 22.0, 23.1, 21.9 |

So nothing was gained at real sizes, and a current OpenSSL gives 10 to 22%. The goals of 30 and 40 are missed.

On a busy machine an install cost 33 ms. A bare Python loop that only shakes hands, encrypts 24 MB and sends it cost 24: 3.7, 14.4 and 5.2. Other sizes of writes and slices, and a low-water mark on the socket, gained nothing there, and corking up to 12%.
This machine's OpenSSL 3.0 needs 11 ms for the cipher alone, where a current one, with vector AES, needs 4.6. Sealing records in C could so save about 4 ms at most. It would be a record layer of our own, and was not built.
