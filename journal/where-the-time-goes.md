# Where the time goes

The newest figures are in [the third table](#the-third-table).

## The questions

One machine carries 12 mirrors and 120 clients. These need the whole fleet:

1. With 40,000 listening clients, 120 mirrors and 250,000 files a second, which phase of a cold install holds the time, when calm and as
   mirrors and regions fail? Is it computing, sending, disk or waiting?
2. What do 40,000 agents cost the mirrors in a burst of revocations, when a region returns, and while the authority is down?
3. On the same machines, at what load does it break, where, and does it recover?

## The run

`generate fleet --seed 7101`, with a killed tenth added and 180 s more of its installs: 183,506 installs in 510 s, by the real client, with TLS and the real 90 s. The catalog had 3.4 million files of 2 million versions.
It ran on 78 virtual machines with 600 cores of AMD EPYC. Each of six regions, 30 to 200 ms apart, had four machines of eight cores for its 20 mirrors and four signers, and eight for its clients.
Mirrors began with every file that is asked for, and clients were told their region.

Two things are not full size. **Files have a fiftieth of their real sizes**, 3.5 Gbit/s in all, since these machines send through tunnels on their own cores. And **833 clients share eight cores**, from which the hosts withheld 6% on average, and at times half.

The harness now records each cold install's phases, with the process's CPU time and its wait for a core, and `python -m bench phases` prints them. What is left of a phase counts as waiting for whatever ends it.

## The table, at fe2154ce

| Cold installs | Calm | A tenth of the mirrors killed | A tenth frozen, and 500 revoked | The busiest region lost | A region at 2 Mbit/s a mirror | All replicas without power |
|---|---|---|---|---|---|---|
| Count | 14,328 | 4,950 | 7,694 | 9,743 | 6,315 | 20,251 |
| The limit, ms | 36 | 36 | 36 | 36, or 120 | 36, or 120 | 36 |
| **The whole wait: 50%, 90%, 99%, last, ms** | **111 / 224 / 510 / 1,362** | **119 / 245 / 602 / 1,157** | **137 / 313 / 672 / 1,583** | **121 / 506 / 995 / 2,524** | **131 / 711 / 2,320 / 5,159** | **203 / 429 / 1,371 / 11,453** |
| Start, and choose the mirror | 22 / 58 / 171 / 637 | 24 / 71 / 178 / 425 | 26 / 146 / 253 / 989 | 24 / 144 / 301 / 1,022 | 25 / 281 / 1,568 / 3,087 | 24 / 66 / 226 / 3,934 |
| Connect | 21 / 42 / 137 / 651 | 21 / 49 / 166 / 522 | 23 / 57 / 168 / 866 | 23 / 79 / 157 / 427 | 24 / 82 / 233 / 1,365 | 22 / 48 / 197 / 3,250 |
| Ask, until the first byte | 8 / 26 / 92 / 522 | 8 / 31 / 108 / 518 | 9 / 35 / 121 / 503 | 9 / 41 / 140 / 536 | 10 / 42 / 236 / 2,121 | 8 / 29 / 138 / 3,320 |
| Download and verify | 26 / 62 / 136 / 685 | 26 / 65 / 159 / 324 | 29 / 75 / 184 / 450 | 30 / 196 / 405 / 1,348 | 31 / 152 / 349 / 2,536 | 27 / 66 / 171 / 2,417 |
| The signed time | 1 / 6 / 32 / 272 | 1 / 6 / 32 / 150 | 1 / 9 / 46 / 217 | 1 / 6 / 34 / 275 | 1 / 6 / 42 / 2,360 | 1 / 7 / 33 / 450 |
| The verdict, and saving the beat | 17 / 54 / 127 / 388 | 18 / 56 / 128 / 381 | 19 / 65 / 168 / 626 | 16 / 53 / 155 / 747 | 18 / 67 / 217 / 1,619 | 106 / 242 / 844 / 6,303 |
| **Up to 90% (the slowest 1%):** computing | 73% (34%) | 70% (29%) | 62% (29%) | 53% (20%) | 52% (11%) | 72% (10%) |
| Sending: bytes under way | 7% (6%) | 7% (5%) | 7% (6%) | 16% (27%) | 11% (12%) | 4% (2%) |
| On disk | 1% (2%) | 1% (2%) | 1% (2%) | 1% (1%) | 1% (0%) | 1% (1%) |
| Waiting for a core | 4% (21%) | 4% (37%) | 7% (30%) | 4% (19%) | 7% (7%) | 10% (63%) |
| For a hint, or a mirror that was given up | 5% (16%) | 7% (12%) | 11% (14%) | 10% (13%) | 15% (52%) | 3% (4%) |
| For the handshake | 3% (11%) | 4% (7%) | 4% (8%) | 8% (8%) | 6% (4%) | 2% (2%) |
| For the first byte | 5% (4%) | 5% (4%) | 5% (5%) | 6% (7%) | 5% (7%) | 3% (2%) |
| For the time, and further answers | 1% (4%) | 1% (4%) | 3% (5%) | 1% (4%) | 2% (7%) | 6% (16%) |
| Dials of each | 2.2 (14.0) | 2.5 (11.2) | 2.5 (12.7) | 2.5 (8.1) | 3.0 (8.1) | 2.4 (12.7) |
| Mirrors' machines, %: own code, kernel, disk, withheld, idle | 20 / 12 / 0 / 8 / 60 | 15 / 11 / 0 / 12 / 62 | 18 / 13 / 0 / 10 / 59 | 16 / 12 / 0 / 7 / 66 | 18 / 14 / 0 / 14 / 54 | 17 / 15 / 0 / 10 / 59 |
| Clients' machines, the same | 17 / 9 / 0 / 6 / 68 | 16 / 9 / 0 / 5 / 70 | 26 / 10 / 0 / 7 / 57 | 19 / 9 / 0 / 5 / 67 | 18 / 10 / 0 / 6 / 66 | 18 / 12 / 0 / 8 / 62 |
| A whole `keel install` of Furo: 50%, 90%, 99%, ms | 604 / 786 / 1,357 | 600 / 725 / 1,156 | 696 / 969 / 1,249 | 651 / 1,127 / 1,730 | 662 / 5,210 / 12,281 | 757 / 1,030 / 1,424 |

**The limit** is 36 ms. A bare TCP client and server on these machines took 33 ms to connect, exchange one message as TLS does, and fetch the mean answer of 1.72 MB. Saving the beat takes 1.5 ms, and the handshake's
and the signatures' arithmetic about 1 ms. Decrypting and hashing, 2 ms, can overlap the transfer. From the next region it is about 120 ms, by count: three round trips of 30 ms, and that transfer. In the two
regional faults that holds for that region's installs, whose median and p99 were 480 and 1,301 ms when it was lost, and 760 and 3,156 when it was slow.

**The client computes, and the fleet hardly matters.** The median is three times the limit, and 73% of it is the client's own CPU. In a profile about a fifth of that parsed the configuration, twice, and half was Python's work for each file.

**Why the last were last.**
- Calm, and with a tenth failing: a slower machine. 135 of the slowest 144 calm installs met a second in which the host withheld over 5% from the client's or the mirror's machine. The 5,231 that met none took 90, 147 and 266 ms.
  The client makes it worse: it takes its own delay for the mirror's, so the slowest made 14 dials and computed for 227 ms. Even 84% of all calm installs dialled more than once.
- A lost region: distance, and a new connection's small window.
- A slow region: waiting for its mirrors before giving them up. A real install took up to 12 s.
- Without the authority: each install looks for a newer beat at all 120 mirrors, which nearly doubles its CPU and so fills the clients' machines.

No promise broke, and the final audit found every node whole. Installs were refused as stale from 83 s after the power cut until 8 s after the replicas' start, each after about 3 s. No other valid install failed.
Every goal for p99 was missed, and the harness counts as saturated, so this is no pass.

| Also measured | |
|---|---|
| A revocation, from submitting until a client holds it | p50 258 ms, p99 545. In the burst 962 and 4,280: each agent took 30 beats in 5 s, and 833 agents filled their four cores |
| A mirror, calm | 28% of a core, for three installs a second and 667 listeners. In a profile, handshakes were 15% of that, and answering installs 8% |
| A signer, calm | 11% of a core |
| 120 empty mirrors until the last serves | About 330 s. All copied from the five replicas at once, each of which used a whole core |

I sampled five mirrors with a profiler from 196 to 216 s, which no column covers.

## Raising the load

Steps of 12 s on the same machines, with no writes or faults. Waits are of the cold installs that succeeded.

| Load | Installs that succeeded, a second | p50, ms | p99 | Dials of each, up to 90% | Clients' machines idle | A mirror's CPU, median |
|---|---|---|---|---|---|---|
| 1 times | 346 | 134 | 743 | 2.6 | 66% | 33% |
| 2 | 706 | 157 | 1,271 | 3.7 | 53% | 41% |
| 4: a million files a second | 1,312 | 254 | 49,131, and 2% failed | 5.2 | 31% | 66% |
| 6 | 1,450 | 743 | 94,772, and 19% failed | 7.3 | 11% | 80% |
| 8 | 711 | 23,642 | 64% failed | 45 | 4% | 82% |
| 11 | 231 | 57,583 | 98% failed | 86 | 5% | 70% |
| 1 again, for 24 s | 131, 89 | | nearly all failed | | 7% | 56% |

**It breaks at four times the load, on the clients' machines, and does not recover.** Those are the harness's, but the collapse is the product's: a client that waits for its core hedges, then dials every mirror, and so needs 440 to 770 ms of CPU in place of 90.
A build host that starts many jobs at once is in the same place.

To make the mirrors break first, each five were then confined to two cores. At three times the load, 8.9 installs a second for each mirror on 0.4 of a core, all succeeded. The median was 741 ms and p99 3,941, and half of the wait was for the handshake.
Six seconds after the load fell, the median was 124 ms again.

## The table again, at 8eb13b23

It has the new choice of mirrors, the fixes of [work that waiting causes](work-that-waiting-causes.md), and a quicker reading of the configuration. The workload was 200 s of the same installs, with the same faults of mirrors and no publishes.
**These were other machines:** an older generation of EPYC, from which the hosts withheld 10 to 15%, twice as much. The limit was not measured again.

| Cold installs | Calm | A tenth of the mirrors killed | A tenth frozen, and 500 revoked | The busiest region lost | A region at 2 Mbit/s a mirror |
|---|---|---|---|---|---|
| Count | 9,816 | 3,644 | 8,156 | 7,586 | 6,298 |
| The limit, ms | 36 | 36 | 36 | 36, or 120 | 36, or 120 |
| **The whole wait: 50%, 90%, 99%, last, ms** | **159 / 402 / 1,168 / 2,714** | **139 / 334 / 722 / 1,162** | **185 / 567 / 1,274 / 4,267** | **235 / 677 / 1,446 / 3,286** | **174 / 946 / 2,066 / 4,314** |
| Start, and choose the mirror | 25 / 84 / 274 / 1,096 | 24 / 77 / 212 / 356 | 31 / 180 / 583 / 3,451 | 44 / 188 / 430 / 2,279 | 30 / 333 / 1,291 / 2,493 |
| Connect | 30 / 108 / 404 / 1,594 | 26 / 76 / 253 / 625 | 31 / 143 / 534 / 1,680 | 46 / 145 / 391 / 1,401 | 33 / 134 / 472 / 1,881 |
| Ask, until the first byte | 16 / 72 / 252 / 910 | 13 / 52 / 165 / 507 | 16 / 84 / 308 / 1,980 | 26 / 103 / 259 / 1,094 | 18 / 74 / 314 / 2,369 |
| Download and verify | 35 / 92 / 226 / 1,162 | 32 / 80 / 188 / 452 | 33 / 95 / 231 / 542 | 49 / 239 / 593 / 1,667 | 40 / 205 / 482 / 1,660 |
| The signed time | 1 / 15 / 123 / 401 | 1 / 10 / 73 / 245 | 1 / 20 / 186 / 767 | 1 / 9 / 90 / 249 | 1 / 8 / 61 / 1,153 |
| The verdict, and saving the beat | 22 / 74 / 227 / 837 | 20 / 65 / 156 / 674 | 21 / 82 / 282 / 1,321 | 22 / 82 / 230 / 1,068 | 22 / 82 / 314 / 1,394 |
| **Up to 90% (the slowest 1%):** computing | 60% (18%) | 64% (28%) | 53% (22%) | 45% (14%) | 47% (13%) |
| Sending: bytes under way | 9% (4%) | 9% (6%) | 8% (2%) | 16% (32%) | 12% (9%) |
| On disk | 2% (2%) | 2% (3%) | 1% (1%) | 1% (0%) | 1% (1%) |
| Waiting for a core | 7% (54%) | 6% (32%) | 10% (28%) | 9% (15%) | 11% (20%) |
| For a hint, or a mirror that was given up | 7% (8%) | 7% (9%) | 13% (20%) | 11% (12%) | 14% (38%) |
| For the handshake | 6% (9%) | 5% (12%) | 7% (13%) | 9% (12%) | 7% (6%) |
| For the first byte | 7% (4%) | 6% (7%) | 6% (9%) | 7% (8%) | 6% (5%) |
| For the time, and further answers | 2% (1%) | 2% (4%) | 2% (5%) | 2% (6%) | 1% (8%) |
| Dials of each | 2.4 (13.2) | 2.0 (12.1) | 3.2 (20.5) | 3.7 (7.1) | 3.2 (12.7) |
| Mirrors' machines, %: own code, kernel, disk, withheld, idle | 24 / 11 / 0 / 14 / 51 | 20 / 11 / 0 / 12 / 57 | 27 / 12 / 0 / 15 / 46 | 19 / 12 / 0 / 17 / 53 | 30 / 13 / 0 / 14 / 43 |
| Clients' machines, the same | 18 / 10 / 0 / 14 / 58 | 17 / 10 / 0 / 10 / 63 | 23 / 10 / 0 / 12 / 54 | 20 / 11 / 0 / 14 / 55 | 20 / 11 / 0 / 15 / 53 |
| A whole `keel install` of Furo: 50%, 90%, 99%, ms | 884 / 1,830 / 2,289 | 763 / 1,121 / 2,094 | 848 / 2,785 / 9,053 | 1,040 / 1,668 / 2,867 | 767 / 3,639 / 7,224 |

All 71,273 installs succeeded, and no promise broke. Every goal for p99 was missed again, and the harness was saturated.

**Most waits are longer than in the first table, and the two tables cannot tell how much of that is the machines.** All of the slowest 99 calm installs met a second with over 5% withheld, and 97 ran on three machines.
The 2,002 that met none took 104, 185 and 343 ms. So I ran both clients in turns on one of these machines, 20 installs at a time against the new mirrors, as the last run below ended:

| Three turns | Median wait, ms | CPU, ms | Dials of each |
|---|---|---|---|
| fe2154ce | 194, 118, 145 | 113, 90, 101 | 6.8, 3.8, 4.2 |
| 8eb13b23 | 113, 116, 139 | 86, 88, 94 | 1.9, 1.4, 2.1 |

So the new client dials under half as often, and is no slower. It is not clearly faster.

- With frozen mirrors p99 is twice the first run's, and with a slow region a little lower. That region's own median rose from 760 to 1,013 ms, and its p99 stayed at 3.2 s. The slowest real installs there fell from 12 s to 7.
- In the burst, a client held a revocation after 729 ms at the median and 1,843 at p99, from 962 and 4,280. Outside it, after 282 and 627.

| Load | Installs that succeeded, a second | p50, ms | p99 | Failed or never ended | Dials of each, up to 90% (the slowest 1%) |
|---|---|---|---|---|---|
| 1 times | 345 | 163 | 661 | 0.2% | 2.6 (13) |
| 2 | 703 | 182 | 1,098 | 0.1% | 3.2 (13) |
| 4: a million files a second | 1,341 | 294 | 11,241 | 1.5% | 4.6 (21) |
| 6 | 1,700 | 616 | 45,099 | 7% | 5.2 (220) |
| 1 again, for 36 s | 590, 366, 353 | 148, 138, 123 | 21,570, 17,317, 7,798 | 9%, 8%, 9% | 2.9, 2.5, 2.0 |

A failure here is all that was due in a step and had not succeeded when I ended the run, 25 s after the load. The first ramp went on to eleven times, so only its steps up to six compare.
At six times, 41 of the 48 clients' machines were back to a normal median within 10 s. Three still had about 800 runnable processes a minute later.

### The run between them

The whole 510 s also ran on the second machines, at aa6206cc, whose choice of mirrors had a fault that suppressed most hedges. Its p50 and p99 were 149 and 1,013 ms when calm, 171 and 5,487 with frozen mirrors,
208 and 1,637 with a lost region, 173 and 7,122 with a slow one, and 243 and 1,544 without the replicas. **It broke P5.** The host withheld half of one clients' machine for a minute, as its region became slow. That machine then collapsed as in the ramp,
and 622 of its valid installs were refused before the beat expired. The checker flags one, since the others overlap the power cut. Its ramp failed 14% at six times, and 20 to 23% afterwards.

## Before the third run

One machine gives 1.2 dials for a calm install, and the virtual machines gave 2.4. So four of them, with the load that each has in the fleet, are to answer: which dials are those?

The whole fleet is then to answer three questions, which need its 48 clients' machines and 120 mirrors:

1. What is left of p99, calm and under each fault, now that a calm install dials once? How much of it is what the hosts withhold?
2. Is the new client faster than 2787d8f7's, in the same seconds on the same machines?
3. Does an overload of the clients' machines still collapse, and are waits normal 10 s after it?

[The dials](one-dial-for-an-install.md) were no hedges. The whole fleet then had 78 machines as before, with seed 7301, and made four runs in 25 minutes. With the import and the four machines, that took 283 core-hours.
**The hosts withheld more than ever:** 18 to 21% from the mirrors' machines and 12 to 14% from the clients' when calm, and up to 49% from one. The limit was not measured again.
An install "met a withheld second" if over 5% was withheld from its own machine or its mirror's, in any second that it ran in.

## The third table

The code is 1c4c2ab8 with the change that [tells a stall from distance](one-dial-for-an-install.md). Each install now sends its report. It is 235 s of the fleet's installs, with no publishes.
The slow mirrors were the ten of two machines, each of which was limited to 40 Mbit/s.

| Cold installs | Calm | A tenth of the mirrors killed | Ten at 1 MB/s | A tenth frozen, and 500 revoked | The busiest region lost | A region at 2 Mbit/s a mirror |
|---|---|---|---|---|---|---|
| Count | 10,427 | 4,737 | 4,618 | 5,849 | 5,855 | 6,779 |
| The limit, ms | 36 | 36 | 36 | 36 | 36, or 120 | 36, or 120 |
| **The whole wait: 50%, 90%, 99%, last, ms** | **154 / 374 / 824 / 3,462** | **138 / 328 / 661 / 1,191** | **143 / 387 / 830 / 3,262** | **151 / 410 / 940 / 4,540** | **179 / 612 / 1,306 / 2,687** | **172 / 808 / 1,789 / 3,865** |
| Those that met no withheld second: count; 50%, 90%, 99% | 1,344; 92 / 162 / 311 | 1,007; 96 / 165 / 282 | 797; 92 / 170 / 399 | 1,237; 98 / 238 / 448 | 791; 100 / 391 / 594 | 711; 93 / 225 / 1,183 |
| Start, and choose the mirror | 24 / 76 / 224 / 642 | 24 / 78 / 204 / 506 | 24 / 107 / 321 / 1,447 | 24 / 160 / 378 / 2,327 | 30 / 156 / 372 / 946 | 28 / 262 / 1,225 / 2,807 |
| Connect | 29 / 75 / 221 / 1,562 | 26 / 63 / 163 / 482 | 27 / 74 / 200 / 494 | 27 / 83 / 334 / 1,031 | 33 / 106 / 257 / 640 | 33 / 97 / 253 / 1,501 |
| Ask, until the first byte | 18 / 49 / 141 / 1,055 | 13 / 40 / 106 / 561 | 13 / 42 / 148 / 450 | 14 / 44 / 142 / 759 | 18 / 61 / 197 / 409 | 17 / 53 / 155 / 1,058 |
| Download and verify | 45 / 137 / 327 / 1,241 | 39 / 119 / 286 / 670 | 40 / 128 / 330 / 1,268 | 40 / 110 / 256 / 695 | 56 / 251 / 584 / 1,703 | 54 / 216 / 446 / 1,717 |
| The signed time | 2 / 10 / 84 / 673 | 2 / 7 / 60 / 324 | 2 / 8 / 45 / 287 | 2 / 22 / 234 / 1,027 | 1 / 7 / 37 / 260 | 1 / 7 / 47 / 907 |
| The verdict, and saving the beat | 16 / 43 / 140 / 1,045 | 16 / 36 / 115 / 283 | 16 / 46 / 164 / 1,531 | 15 / 37 / 130 / 1,709 | 17 / 45 / 139 / 364 | 16 / 42 / 165 / 1,510 |
| **Up to 90% (the slowest 1%):** computing | 52% (18%) | 57% (25%) | 54% (28%) | 52% (23%) | 42% (14%) | 43% (11%) |
| Sending: bytes under way | 15% (13%) | 12% (15%) | 13% (18%) | 12% (5%) | 21% (28%) | 18% (14%) |
| On disk | 2% (2%) | 1% (2%) | 2% (2%) | 1% (1%) | 1% (1%) | 1% (0%) |
| Waiting for a core | 5% (42%) | 5% (29%) | 6% (14%) | 6% (24%) | 7% (29%) | 7% (13%) |
| For a hint, or a mirror that was given up | 8% (7%) | 9% (11%) | 10% (15%) | 13% (15%) | 11% (11%) | 13% (49%) |
| For the handshake | 6% (8%) | 6% (9%) | 6% (7%) | 6% (15%) | 9% (8%) | 8% (5%) |
| For the first byte | 9% (5%) | 8% (7%) | 8% (5%) | 7% (6%) | 8% (7%) | 7% (4%) |
| For the time, and further answers | 2% (4%) | 1% (2%) | 1% (11%) | 2% (10%) | 1% (2%) | 1% (3%) |
| Dials of each | 1.3 (7.4) | 1.3 (6.8) | 1.5 (13.6) | 1.3 (10.3) | 1.6 (6.1) | 1.7 (4.8) |
| Mirrors' machines, %: own code, kernel, disk, withheld, idle | 18 / 12 / 0 / 21 / 49 | 15 / 11 / 0 / 18 / 56 | 21 / 11 / 0 / 18 / 50 | 24 / 13 / 0 / 16 / 47 | 17 / 11 / 0 / 17 / 55 | 19 / 13 / 0 / 21 / 48 |
| Clients' machines, the same | 16 / 10 / 0 / 12 / 62 | 17 / 10 / 0 / 9 / 64 | 16 / 10 / 0 / 12 / 62 | 22 / 10 / 0 / 8 / 59 | 18 / 10 / 0 / 13 / 59 | 18 / 11 / 0 / 13 / 58 |
| A whole `keel install` of Furo: 50%, 90%, 99%, ms | 717 / 2,857 / 7,811 | 762 / 2,051 / 3,009 | 700 / 1,447 / 2,404 | 673 / 2,413 / 3,951 | 782 / 2,602 / 3,700 | 1,097 / 2,622 / 7,835 |

All 78,641 installs succeeded, and no promise broke. **Every goal for p99 was missed again, also by the installs that met no withheld second**, and the harness was saturated. So this is no pass.

**Why the last were last.**
- Calm: a slower machine. All of the slowest 105 met a withheld second, and 64 ran on two machines. Of the slowest 14 that met none, five had over 1,700 files, and four others dialled 12 times or more.
- Real installs: the same. On the three machines that lost under 5%, their calm p99 was 0.8 to 1.1 s. On two that lost 18 and 38%, it was 8.8 and 5.4 s.
- A lost region: distance. Its own installs took 542 ms at the median, and 1,813 at p99.
- A slow region: waiting before leaving it. Its own installs took 953 and 2,329 ms, and its real ones 2.5 s at the most, from 7.

In the burst, a client held a revocation after 748 ms at the median and 2,006 at p99. A calm mirror used 31% of a core and 180 MB, a signer 8% and 40 MB, and a replica 15% and 510 MB.
The import took under 9 minutes. Then 115 empty mirrors all served within 135 s, beside five that had the catalog, and with no distance between them.

### The brief's whole run, at 1c4c2ab8

It came first, and lacks that one change. `generate fleet --seconds 500`, with its publishes and revocations: 170,585 installs.

| Cold installs | p50 / p99, ms | Those that met no withheld second | Dials |
|---|---|---|---|
| Calm | 152 / 1,028 | 93 / 328 | 2.7 |
| A tenth killed | 178 / 973 | 94 / 366 | 2.6 |
| Ten slow | 169 / 986 | 94 / 359 | 3.5 |
| The busiest region lost | 190 / 1,298 | 94 / 596 | 2.6 |
| A tenth frozen, and 500 revoked | 194 / 1,437 | 104 / 573 | 2.8 |
| A replica killed | 163 / 1,073 | 87 / 234 | 2.3 |
| A slow region. Its own p99 was 7,857 | 167 / 3,069 | 104 / 1,314 | 2.5 |
| The first 76 s of 110 with all replicas without power | 217 / 1,116 | 166 / 324 | 2.2 |

No promise broke, and the final audit found every node whole. Installs were refused as stale from 84 s after the power cut until 4 s after the replicas' start: 8,878 valid ones, and 87 real ones. The checker counts no other failure against P5.

### Old and new in the same seconds

For 110 s, every other cold install of each machine ran the client of 2787d8f7. The mirrors and agents were the new ones. A tenth of the mirrors were frozen for 25 s.

| | Count | 50% / 90% / 99% / last, ms | CPU, ms | Dials |
|---|---|---|---|---|
| 2787d8f7 | 12,495 | 147 / 345 / 682 / 2,524 | 109 | 2.96 |
| New | 12,500 | 131 / 302 / 586 / 2,945 | 86 | 1.38 |
| 2787d8f7, meeting no withheld second | 2,253 | 99 / 182 / 297 / 499 | 84 | 1.71 |
| New, the same | 2,333 | 90 / 156 / 259 / 491 | 71 | 1.14 |

So the new client is 9 to 14% quicker up to p99, and its very slowest was slower.

### Raising the load, a third time

| Load, for 12 s each | Installs that ended, a second | p50, ms | p99 | Failed | Dials: mean, most | Clients' machines idle | A mirror's CPU, median |
|---|---|---|---|---|---|---|---|
| 1 times | 330 | 207 | 998 | 0 | 2.1, 44 | 54% | 38% |
| 2 | 660 | 198 | 1,020 | 0 | 1.9, 33 | 49% | 43% |
| 4: a million files a second | 1,288 | 287 | 36,014 | 0 | 2.6, 47 | 34% | 54% |
| 6 | 1,594 | 1,121 | 63,929 | 0 | 3.7, 38 | 20% | 66% |
| 8 | 1,406 | 7,812 | 54,634 | 0 | 4.6, 32 | 12% | 69% |
| 1 again: its first 10 s | 1,334 | 655 | 38,007 | 0 | 2.8, 23 | | |
| From 10 to 24 s | 788 | 249 | 21,889 | 0 | 1.9, 28 | | |
| From 24 to 36 s | 550 | 169 | 1,824 | 0 | 1.6, 16 | | |
| From 36 to 48 s | 469 | 176 | 1,108 | 0 | 1.7, 32 | 56% | 31% |

**It no longer collapses.** None of 100,454 installs failed, where 7% did at six times and 64% at eight. The clients' machines are still what fills first, at about 1,600 installs a second.
Waits were normal 36 s after the load fell, and the goal of 10 s is **missed**: those machines had a backlog to work off.

At four times, p99 is three times the second run's, which left out its failures. [A starved host's slots](a-host-short-of-cpu.md) are not given out in the order of arrival, so some installs of that step waited out the two
heavier ones, for up to 90 s. That keeps new installs quick, and is unfair to those.

## What stands in the way

| | The measurement |
|---|---|
| These machines cannot show a p99 of 250 ms | Only an eighth of the calm installs met no withheld second. Their p99 was 212 to 328 ms, in four periods. On an idle machine it is 93 ms, for up to 1,000 files |
| The client's CPU is twice the whole limit | 71 ms in quiet seconds, in [a flat profile](one-dial-for-an-install.md#cpu) of which TLS is the largest part |
| A stall can still pass for distance | 4% of calm installs dialled four times or more |
| A lost region costs nine round trips | 542 ms at the median for its own installs, against a goal of 500 for the fleet's p99 |
| Real sizes | They would be 280 Gbit/s, and one connection through these tunnels carried 0.5 |
