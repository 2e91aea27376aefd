# One dial for an install, and less CPU

## The problem

In [the whole fleet](where-the-time-goes.md) a calm install dialled 2.4 times, and computed for twice the limit of its whole wait. With this machine's P-384, each handshake costs both ends about 4 ms.

## Which dials

I had taken them for hedges. A log of every dial of 210 installs on four virtual machines showed no hedge at all:

| Cause | Share of installs | Fix |
|---|---|---|
| A request named 1,000 files, and the next took a second connection | 28% | It names 2,000, which mirrors have always allowed |
| One round trip of 8 to 22 ms, on a network of 2 ms, passed for distance and got 4 to 11 connections | 14% | More connections only from 20 ms on. At 16 ms, eight would save three round trips and cost 35 ms of handshakes |

At full size the hosts stalled for longer, and calm installs still dialled 2.7 times. A mirror that is late with a hint got up to 16 handshakes, which made it late for the next client.
A threshold cannot tell a stall from distance, and a second question can: **answers to two questions that were sent 8 ms apart come 8 ms apart from afar, and together after a stall.** Then one connection stays, for 10 s.
It costs a far client one datagram and 1 ms. The round trip itself is left as measured, since a far mirror that is taken for near would be hedged against too soon.

| Calm, in the whole fleet | Dials | Installs with one | CPU, ms |
|---|---|---|---|
| 2787d8f7 | 3.1 | 55% | 111 |
| With the two fixes above, in an earlier run | 2.7 | 80% | 105 |
| With the second question, in the same seconds as the first row | 1.4 | 89% | 87 |
| The same, in seconds in which the hosts withheld under 5% | 1.14 | 89% | 72 |

In another run, 4% of calm installs still dialled four times or more, and made 0.5 of its 1.6 dials. I traced those later, by pausing a mirror for 10 to 80 ms at a time. The client looked for the second answer for only 1 ms, and not at all if the
hint had come first over TCP. It now looks for up to 4 ms on both ways. Of the starts that met such a pause, 14 of 194 took four connections or more before, and 5 of 231 after. The fleet has not run again.

## CPU

A profile of 80 installs of 550 files, in ms of about 70 on a busy machine. The sampler adds a tenth.

| | Before | Change | After |
|---|---|---|---|
| The keys of the files, twice | 4.4 | `file_key` has a C twin | Not profiled again |
| Checking proofs | 4.3 | `leaf_hash` has one, and a comprehension for each file is gone | 3.7 |
| Verdicts | 2.6 | `verdict` answers at once for one allowed entry of the very name that was asked. A test compares that with the long way, for every combination | 1.1 |
| Checking 120 addresses | 1.8 | A pattern passes the plain ones | Not profiled again |
| The first TLS context, the handshake and decrypting | 15 | None. keel follows the machine's policy on key exchange | |
| Parsing TOML, msgspec's first look at types, and threads | 5.5 | None | |

On an idle machine, `target calm` gave 63 ms of CPU before and 55 after, and p99 fell from 111 ms to 93. That is one run each, before the change to addresses. In the fleet it was 84 and 71 ms, in seconds that were not withheld.
The aim was to halve it, and that is **missed**. What stands in the way:

- The profile is flat. Beside TLS, no function has over 2 ms.
- About 7 ms are the harness's: a forked process copies 2,700 pages as it goes. With those copied beforehand, the median was 52 ms for 59. I left the harness as it is, so that runs compare.
- A proof that is checked wholly in C would save about 2 ms more, and would decide in C what is acceptable. Not built.

### A second look

A cold install of 867 files and 0.8 MB, by itself, took 41 ms on an idle core, of which 33 were its CPU.

| | ms |
|---|---|
| The configuration, the event loop, the root's signatures and the client's objects | 4.3 |
| Finding the region, and hints | 3.2 |
| The TLS context, and both halves of the handshake with the machine's P-384 | 5.5 |
| The files' keys, and the request | 3.6 |
| The beat, the proof, and the time | 7.7 |
| Hashing and handing over the files | 2.3 |
| The verdict, saving the beat, and the last check | 6.5 |

So the fleet's 71 ms and its 24 ms of "start" seem to be the same work on cores that were half as fast. This machine too takes 58 ms when its other cores are busy.
Not parsing the configuration twice, and four calls fewer for each file, took 57.8, 59.4 and 58.0 ms to 56.7, 57.7 and 55.4, side by side with 120 installs each. That is 3%, and the aim of a half stays **missed**.
What is left for each file is some 40 calls in Python, of which none is over 2% of the install. Halving it would take the proof and the verdict into C.
An install from afar computes a fifth to a third less, since it [runs one race](round-trips-to-another-region.md).

## Without the authority

An install asks 16 mirrors for a newer beat, and no longer 120. In the fleet that cost 13 ms of CPU, and 70 ms of waiting for far mirrors' hints. Waiting less would miss a region that still has the authority, so it stays.

## Frozen and slow mirrors, on an idle machine

`target frozen` and `target slow`, three times in turn, each commit with its own harness. No run was saturated. Five of the six at 2787d8f7 began warm installs up to 0.06 s late.

| p50 / p99 / slowest, ms | 2787d8f7 | bf6b80ab |
|---|---|---|
| `frozen` | 82 / 151 / 177; 75 / 131 / 155; 77 / 144 / 162 | 72 / 133 / 172; 65 / 125 / 138; 72 / 119 / 156 |
| `slow` | 73 / 189 / 208; 74 / 219 / 295; 76 / 213 / 245 | 77 / 211 / 299; 71 / 192 / 260; 68 / 188 / 322 |

Both medians of p99 meet their goals, 150 and 200 ms, and one run of `slow` does not. Neither gain is larger than the older code's range, and the slowest install of `slow` got slower.
