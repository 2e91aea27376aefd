# One good mirror of 120

## The problem

P5 says that installs work from any reachable mirror. After [the first collapse](overload-that-feeds-itself.md)
a client gave up once 12 mirrors had answered without a fresh beat, or with 401. Four answers of any kind
also turned off its last resort of asking everyone, so it then tried one more mirror a second. Only 119
*silent* mirrors were ever tested.

Nothing signed says "the authority is down". A client cannot tell an outage from 119 frozen mirrors
without asking the 120th, so P5 costs every refused install a question to every mirror. The choice is only
how fast.

## Options

| | |
|---|---|
| Drop the 12 and keep one a second | Reaches 34 mirrors in the timeout. Not built. |
| Let a prompt answer free its turn | One at a time, 120 distant mirrors at 0.75 s each take 90 s. On a fast network, the one-second look for a newer beat that every install makes early in an outage could ask all 120. Not built. |
| Each prompt answer earns two more mirrors, and the total at most doubles each second | Kept. 8 mirrors in one second, 32 in three, 120 in five. |

Silence, a slow answer and `Retry-After` earn nothing. They leave the old ration, four and then one a
second, until 12 s have passed without progress. From then on everyone is asked by 21 s, whatever the
others said. Repeats to mirrors that have already answered had no limit but each mirror's own pause, and are now
four a second.

## Numbers

One machine, loopback without TLS, one run each. 119 addresses stand before one real mirror that is cut off,
and the good mirror is last. Seconds to install 30 files, for a fresh and a warm machine. Rows marked * were
measured before the last change below.

| The other 119 | Before | After |
|---|---|---|
| Frozen, and say at once that they cannot ask the time | refused | 7, 22 |
| Cut off, and wait for the replicas | refused | 23, 23 |
| 401 * | refused | 7, 7 |
| Alter or withhold bytes, or say 404 * | refused | 7, 16 |
| 503 with `Retry-After`, or 404 after 2 s * | refused | 23, 23 |
| Trickle 50 bytes a second * | refused | 23, 24 |
| Silent * | 41, 41 | 23, 23 |
| Five frozen, the rest silent | refused | 23, 23 |
| Eight kinds in turn | refused | 23, 25 |

What one refused install costs with 120 mirrors, measured at the same point as the rows marked *:

| The authority is | Machine | Before: seconds, requests, connections | After |
|---|---|---|---|
| Killed | warm | 7, 212, 24 | 5, 288, 240 |
| Killed | fresh | 14, 309, 35 | 10, 434, 240 |
| Paused | warm | 10, 38, 28 | 24, 440, 241 |
| Paused | fresh | 20, 57, 42 | 30, 249, 135 |

An install that succeeds on an ageing beat, early in an outage, asks 8 mirrors where it asked 5.

Connections are the price: up to ten times as many handshakes in an outage. Half of them are there because the
beat and the time are asked side by side. Asked in turn, 240 became 120. A fleet at peak would be overloaded by
either, and relies on the mirrors' newest-first queue to recover. That has not been run on many machines.

## Wrong guesses

- **That the 12 was the fault.** Busy, slow, lying and trickling mirrors hid the good one from proofs and
  bytes too, where the 12 played no part.
- **That any progress should restart the wait for the last resort.** A mirror that is cut off holds its
  proof for 10 s while it waits for the bytes that it lacks, and then sends it. A warm install took 31 s.
  Long silences now add up.
- **That the last mirror to deliver is the one to remember.** A frozen mirror still delivers bytes, and so
  displaced the one with beats. The last three are kept.

## What is left

A stream of more than 2 KiB a second still puts off the last resort, since on a slow link 120 rivals would
starve the one download that could finish. So several mirrors in a row that each send an endless answer at
that pace can use up the timeout.
