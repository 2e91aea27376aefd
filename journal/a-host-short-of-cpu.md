# A host that is short of CPU

## The problem

In [the whole fleet](where-the-time-goes.md), clients' machines collapsed at four times the load and stayed so. An install that waited for its core took that for its mirror's silence, and at 40% of its timeout
tried every mirror. That took up to eight times the CPU, so the next one waited longer. A build host that starts many jobs at once is in the same place.

## The rule

Time in which the kernel kept this thread from a core is not counted: not as a mirror's silence, not towards the budget of hedges, and not towards the timeout. Whatever is left still is, so every mirror is
tried before a refusal, and a call that nobody answers still ends. No clock of freshness is touched.

A command that has so far waited for a core six times as long as it has computed, and at least 0.1 s, takes one of four slots for each core before it connects. It gives that back when it ends, or after a
second besides its waits for a core. Nothing is refused: all slots are new every 10 s, and no command waits over 5 minutes. Other commands never look at a slot.

## Options

400 cold installs of about 550 files began within 2 s on one core, against 18 real mirrors under 120 addresses, with TLS. One run each, on a busy machine, where the same work's CPU time varies by a third. All succeeded.

| | Dials: mean, most | CPU at p99, ms | Wait: p50, last, s |
|---|---|---|---|
| Before | 7.9, 123 | 842 | 37, 58 |
| Waits for a core are not counted | 1.7, 2 | 112 | 33, 40 |
| Slots alone | 1.03, 2 | 95 | 16, 29 |
| Both. Kept. This run had requests of 1,000 files, which alone cost 0.24 dials | 1.24, 2 | 132 | 21, 40 |

The first change ends the search. But an install that lasts half a minute still asks for a newer beat at its end, and comes near timeouts that count wall time: of its connections, at both ends, and of the beat itself.
With slots, each install is over in a fraction of a second once it has begun, so none of those matter, and the median halves because installs finish one after another.
Slots do not reach an agent, or another container's commands, and the first change does.

| Not chosen | Why |
|---|---|
| A clock without the waits for a core, for all of the client | It reads the clock in a hundred places, and shares moments with the agent. One mix of the two clocks would be a bug that shows only after hours |
| Waiting while the host's load is high | A host that is busy compiling would hold every install for nothing |
| Slots for every command | Installs that wait for a slow network would block others, on idle cores |
| Lock files | They need a folder that all users can write, and a way to tell a paused holder. An abstract socket's name ends with its process, and can contain the period |

My first attempt to reproduce it showed no collapse, since the process that forks the installs was on the same core, and so let them in slowly. That was the hint that a limit would do.

At first only the search left out the waits for a core, and not the call that waited for it. On a loaded machine a test of outages then failed: the call gave up while its search went on. Both now count alike.

## What it does not cover

- An agent that is late by its own work, and not for want of a core, still runs into its timeout. That is what takes work off it.
- Slots are not given out in the order of arrival: one who has waited long looks less often. [In the whole fleet](where-the-time-goes.md#raising-the-load-a-third-time) no install failed at eight times the load, but some waited 90 s.
  A queue would need a file or a process that all users share.
- What a hypervisor withholds is no wait for a core. It shows only as a late timer, which holds hedges back for up to a second.
