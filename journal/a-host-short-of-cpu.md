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

## The order of the slots

At first one who had waited long looked less often, so new commands went first. [In the whole fleet](where-the-time-goes.md#raising-the-load-a-third-time) some then waited 90 s.

Commands that begin to wait in the same quarter of a second are now a group. One of each binds a name with the group and the present second in it, and a command tries for a slot only if it finds no such name of an older group.
So the queue needs no shared file or process, and a paused command's name lapses within 2 s. The two oldest groups compete, so that no slot is idle.

242 processes each took a slot and computed for 80 ms on one core. They came at twice its capacity for 8 s, and then at a quarter of it. One run each, on a busy machine:

| | Wait: p50, p99, last, s | The last slow one ended at, s | CPU while waiting, ms |
|---|---|---|---|
| Before | 2.8, 19.0, 20.3 | 21 | 3.4 |
| In order | 6.7, 12.6, 12.9 | 24 | 6.8 |
| The floor, for the last | 9 | 20 | |

The median is worse, as it must be. **No order shortens the recovery**, which is the backlog divided by the spare capacity. The fleet's ramp left about 20,000 installs, and 1,250 a second to spare: 16 s if all machines had had equal shares.
The goal of 10 s needs cheaper installs, or refusals.

Two versions failed. With a pause of 0.6 s behind the front, slots were idle and the backlog never shrank. Counting all older groups, to set the pause, cost each process 27 ms. It now looks for eight of them.

## What it does not cover

- A command that is not starved when it starts does not queue, and so passes those that do.
- An agent that is late by its own work, and not for want of a core, still runs into its timeout. That is what takes work off it.
- What a hypervisor withholds is no wait for a core. It shows only as a late timer, which holds hedges back for up to a second.
