# The round trips to another region

## The problem

In [the whole fleet](where-the-time-goes.md#what-stands-in-the-way), the installs of a lost region took 542 ms at the median, with the next region 30 ms away. A slow region missed its goal of 1.5 s.
I traced single installs of about 850 files and 0.9 MB, with real processes and TLS.

| Round trips | Told its region | Now | Looking for its region | Now |
|---|---|---|---|---|
| Waiting for the neighbours' hints | 2 | 1.5 | | |
| Finding the next region | 1 | 1 | 1 | 1 |
| TCP and TLS | 2 | 2 | 2, for three of its four connections | 1 |
| A request that is larger than the first window | 1 | 0 | | |
| The answer, as the windows double | 7 | 5 | 5 | 5 |
| In all | 13 | 9.5 | 8 | 7 |

"Three round trips" was the wrong floor. It holds only for an answer of under 15 kB, since a new connection's window starts there. Four connections need five round trips for 0.9 MB and seven for 5 MB.

## The rule

The attempt decides how many connections to use, and not the job. A batch used to be split once, by the distance of its first mirror, so one that moved to another region had a single window to open.

- An attempt at a far mirror asks for a part of the files on each of its connections. Only a job's first four attempts may, so the last search for one good mirror costs what it did.
- Beside an attempt that has just brought bytes, it gets one connection.
- Every other attempt asks from the last file to the first. Two attempts then share the work, and the one that brought more is the winner.
- If no region has accepted a connection after 8 ms, each one's first mirror gets three more, without TLS. A mirror's kernel keeps those to itself.
- All the time that a mirror has taken within its proof counts as lost, and not only its latest pause.

The policy gained three lines. The fetcher no longer splits, and a far install runs one race where it ran up to 16.

## Each change by itself

Medians of 8 to 30 installs, one at a time, on a busy machine.

| Change | Case | Before, ms | After |
|---|---|---|---|
| Connections for each attempt, with the neighbours' silence counted from the first question (about 14 ms of it) | Lost, told its region | 441; 459 | 352; 356 |
| The same | Slow | 1,227 | 1,011 |
| The same: CPU | Lost, looking | 102; 119 | 72; 98 |
| Connecting while it looks: the phase of connecting | Lost, looking | 77 | 48 |
| Time within the proof counts as lost, with the later changes: the slowest | Slow | 1,595; 1,526 | 1,065 |

The slowest had tried a third mirror of the slow region, since a pause of 0.1 s had replaced the note of an earlier, longer one.

In the simulator:

| | Before | Connections for each attempt | And from the other end | And one connection beside bytes. Kept |
|---|---|---|---|---|
| A small crowd, mean of 18 seeds: bytes sent for each that was wanted | 1.15 | 1.18 | 1.13 | 1.10 |
| Its handshakes for an install | 3.3 | 3.8 | 3.5 | 2.8 |
| Its slowest install, s | 2.05 | 2.06 | 1.76 | 1.71 |
| Behind a link of 20 Mbit/s: the median, ms | 1,010 | | 897 | 872 |
| There, the share of bytes from another region | 0 | | **0.86** | 0 |

Estimating a new start with four windows took the simulated p99 of `region-slow` from 988 ms to 752, and of `region-stalled` from 1,048 to 941, together with the change to lost time. With the kept rules they are 819 and 939.

## What failed

- **Four connections for every hedge.** Where the client's own link is the limit, they take four fifths of it and so always win. Most bytes then came from another region. At 2 Mbit/s a ninth still do, at the same wait as before.
- **One connection when the home region is crowded.** It gave 1.17 for 1.18 in the first row, and the rule above does better with less.
- **Eight connections.** They save a round trip and cost four handshakes: 349 ms for 336 with 2.8 MB, and 291 for 315 with 1 MB, whose mean was worse.
- **More ranges for a file of 1 to 4 MB.** 348 ms for 336.

## What is left

- A first window of 40 segments on the mirrors, by `ip route change ... initcwnd 40`, took 303 ms to 254 and 362 to 309. A process cannot set that for its own sockets.
- The parts are equal in files and not in bytes, since sizes come with the proof. With 2.5 MB in 120 files, the first ended 85 ms before the last.
- A client that is told its region could connect while it asks the other regions for hints, which would save one more round trip.
- A slow region still costs two waits of about 300 ms before it is left.
