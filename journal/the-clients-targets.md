# The client's targets, beside their floors

`python -m bench target NAME --seed 91 --seconds 12 --versions 10000` at e6b17537, on a quiet machine with 32 cores of AMD EPYC. Each figure is one run, of 250 to 360 cold installs, so its p99 is about the third slowest.
None broke P5. The machine was free for only six runs, so the other rows are earlier figures.

| Cold installs, ms | `NAME` | p50 | p99 | The slowest | Goal | Floor | Other runs' p99 |
|---|---|---|---|---|---|---|---|
| Calm | `calm` | 58 | 88 | 94 | 100 | 36 | 93 |
| A tenth frozen, in a rush with 500 revocations | `frozen` | 75 | 159 | 227 | 150: **missed** | 41 | 119 to 133 |
| A tenth slow | `slow` | 70 | 197 | 253 | 200 | 51 | 167 with seed 81, where the code before gave 174 |
| A tenth dead | `dead` | | not run | | 150 | 41 | 148, with the earlier policy |
| A tenth flapping | `flapping` | | not run | | 200 | 41 | 122 |
| The home region killed | `region` | 67 | 382 | 389 | 350: **missed** | 300 | 375 with seed 81, where the code before gave 407 |
| The home region slow, with a file of 2.5 MB | `region-slow` | 75 | 1,124 | 1,313 | 1,500 | 560 | 1,231 with seed 81, where the code before gave 1,599 |
| The home region stalled | `region-stalled` | | no figure | | 1,500 | 560 | 939, simulated |
| Empty caches on slow disks | `slow-disks` | | | not run | 2,000 | | The slowest: 541 |
| One address, with dead connections | `dead-connection` | | | not run | 1,500 | 290 | The slowest: 658 |

The runs with seed 81 were in turn, and lack the hedge from the other end. [The servers' targets](the-servers-last-targets.md) have overload, the reach of revocations and a mirror's core.

- During `frozen`, the machine's cores waited 4.9 s for their host, and at most 1.1 s in the other runs. That may be the whole miss, but one run cannot rule out a loss.
- In `region` and `region-slow` the harness called itself saturated: installs waited 27 and 56 ms for a core at p99. In `region` and `frozen`, warm installs began up to 0.03 s late.
- `region-stalled` was cut off by a limit of 70 s on the whole run, of which setting up had taken over 40. A small run on six saturated cores ended without a refusal, at a p99 of 3,886 ms, so the goal is not shown.

## The floors

They are counted, and not measured, except for the first.

- **Calm:** [a bare exchange of the same bytes](where-the-time-goes.md#the-table-at-fe2154ce), on the fleet's machines. The rest is [the client's CPU](one-dial-for-an-install.md#a-second-look).
- **A tenth failing:** that, and the 5 ms for which a start waits for its mirror's hint, or the 15 ms over which a pace is taken.
- **A region killed:** the slowest installs have 3 to 7 MB. With four connections that is [two round trips to connect and seven windows](round-trips-to-another-region.md), of 30 ms each, and 30 ms of computing that nothing overlaps.
  In the traces the rest was handshakes that wait for one another at both ends, and parts of unequal size.
- **A region slow or stalled:** that, and 130 ms on each of two mirrors, since one slow mirror says nothing of its region.
- **A dead connection:** the 250 ms of silence that a queue may explain, and a calm install.

No run on more machines was made. Each question here was one of round trips or CPU, which one machine answers.
