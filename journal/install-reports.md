# Install reports

## The problem

`keel who` reads the mirrors' access logs, so it missed a machine that had installed a worm from a restored cache. Only the machine knows what it installed.
[The specification](../spec/install-reports.md) has the rules.

## A first design, which was shelved

It asked the mirror whether it knew a list, waited up to 0.1 s for the mirror's commit, and indexed each new list. A report cost a mirror 2.8 ms, and a new list 17 ms.

| Question | Now | Why |
|---|---|---|
| Sending a list | Always, packed | At 14 bytes a package it is small beside the install, and asking first costs a second request |
| When a mirror confirms | From memory | The install waits for no disk. A crash loses at most a second, and is a gap in the answer |
| Storage | Appended to SQLite, each list once and unread | Reports are many and questions are rare, so the question pays for reading them |
| "Is it still there?" | `GONE`, once a later whole install into the same trees lacks it | It is asked in a second request, since that install may have gone to another mirror |
| When a stop was saved | The date of the first beat that a mirror saw with it | The audit log has whole seconds, which is coarse beside a stop that spreads in less |

## Wrong guesses

- What the gate has judged was to be the list of `keel run`. That includes npm's own 146 packages. Now only what the command has laid counts, and the trees that it installs into.
- Any tree within a folder was to stand for that folder. An independent tester then got a false `GONE` from `npm install --prefix other`, `--target`, a second environment and a global install.
  Now a report names its trees, and a row is gone only if each of its installs is followed by one into the same trees.
- Mirrors first wrote and copied once a second. In a fault test a kill then lost 1 report of 28, and the answer said that it was incomplete. A report that follows a quiet second is now written and copied at once.
- A report was to cost a mirror much less than a request for files. Most of its cost is the request: at 21 a second, aiohttp takes 0.67 ms for an empty one and 0.97 ms for a report, and the copy
  takes 0.16 ms at the other mirror. These are from a busy machine. To get far below that, a report would have to travel in the install's last request for files, which not every install makes.

## Ranges in a vendor's list

A range is resolved when the command runs, to the versions that the catalog or upstream lists, and the stop names those. A stop of the range itself would also take versions that come later,
and a vendor's `>= 1.2.0` would then revoke the fixed release for good.

## Measured

On an idle machine with 32 cores, at the commit that added reports. That was before reports named their trees, and before a report after a quiet second was written at once.

**The wait**, from `python -m bench.reports.waits --installs 8` on that commit and its parent, three times in turn. Each figure is the median of the runs' medians, with their range. The goal was 2%.

| Packages | Install | Without (ms) | With reports (ms) | Change |
|---|---|---|---|---|
| 20 | On a fresh machine | 274 (261-316) | 278 (273-298) | 1% |
| 20 | Warm, no agent | 285 (285-303) | 289 (257-319) | 2% |
| 20 | Warm, with an agent | 54 (52-61) | 55 (50-59) | 2% |
| 500 | On a fresh machine | 410 (373-420) | 407 (374-421) | -1% |
| 500 | Warm, no agent | 340 (322-349) | 369 (353-371) | 9%: missed |
| 500 | Warm, with an agent | 116 (109-127) | 132 (120-134) | 14%: missed |

The runs differ by more than 2%, so the first four rows show only that there is no large cost. The last two are not profiled. Making and packing the list is the first suspect.

**A mirror's CPU for an install**, from `python -m bench.reports.mirror_cpu`, is 24.8 ms (23.5-24.8) without reports and 25.0 ms (24.3-25.2) with them. The rounds' ratio is 1.02 (1.01-1.03), against a goal of 1.03.
On a busy machine it was 1.06 (1.01-1.19). A report costs the same whatever the files' sizes, so with installs of a fiftieth of real sizes it was 6 to 7%.

**An answer**, from `python -m bench.reports.query --rounds 2`: 40,000 machines, each with 10 installs a day for 30 days, and 12 mirrors on 16 cores. Each mirror has 2 million records in 456 MB.

| Asked for | Machines | Rows | Seconds |
|---|---|---|---|
| A rare package | 2,399 | 2,439 | 3.5 (3.4-3.6) |
| A list of 800 versions | 39,941 | 107,275 | 17.1 (16.7-17.4) |

The run was cut off before a package that every machine has was timed. With all 12 mirrors on four cores of a busy machine the rare package took 9.7 s, and for the list 8 mirrors missed
the default timeout of 30 s. That answer said that it was incomplete.

## The wait, again

The 9% and 14% did not hold. Those figures came from three runs of eight installs on two commits. Here one commit ran with reports and twice without, in random order within each round.
These are medians in milliseconds, with quartiles, for the same 500 packages on a machine with a load of about 30.

| Warm | Rounds | With reports | Without | Without, again |
|---|---|---|---|---|
| No agent | 50 | 427 (380-478) | 433 (394-470) | 420 (382-461) |
| With an agent | 45 | 117.7 (110-126) | 117.8 (109-126) | 117.5 (108-124) |

With an agent the cost is under 0.3%. Without one it is below the noise, which is 3%. In traces, making the list takes 1 to 3 ms for 600 to 1,400 packages, and an agent makes it after its answer.

Traces did show a cost at a round trip of 30 ms. A command without an agent waited 9 to 32 ms for a confirmation that could not come in time, and then kept the report anyway. It no longer waits for a mirror that is 20 ms or more away, if
its connection is open. The request still leaves before the command ends, so a runner that vanishes is on record. A long install's report is now sent twice to such a mirror, as a short one's always was.
