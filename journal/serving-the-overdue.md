# Serving the overdue

## The problem

[Newest first](overload-that-feeds-itself.md) is what ends an overload: each handshake helps someone who is still there. But it also decides who of a backlog is served, and those who came
first came last. After a surge of 12 s, installs timed out although all could have been served within 30 s.

## Options

| | |
|---|---|
| Order of arrival | Not built. In a long overload it serves only those who are about to leave, which was the first collapse. |
| Every second turn for whoever has been at the door longest | Not enough, by reading. A client calls again after 15 s, and a mirror sheds a request after 8 s, so the longest waits would start anew. |
| Clients never give a connection up | Not built. A connection that has died silently would cost the whole timeout. |
| That second turn, and retries say how long they have waited | Kept. |

A caller is overdue after 10 s at the door, or if it comes back with such a claim. The overdue go oldest first. They have every second turn while new callers come, and all turns otherwise.

- One that has been at the door for 13 s goes last. It is about to call again, so its handshake might be in vain. With a retry's 15 s that also leaves out those who are about to time out.
- A hedge claims 5 s less, or two mirrors would reach the same install at the same moment. A first call to a further mirror claims nothing, so the last resort jumps no queue.
- No request or connection is added. A false claim gains no more than hiding that one is late did before.

## Numbers

`compare surge --rivals 8 --processes 5 --times 3 --seconds 12`, on six cores. Capacity was 10 to 12 installs a second. Each figure is one run.

| | Before | After |
|---|---|---|
| Backlog, s | 24, 12 | 18, 22, 15, 24 |
| Installs refused, % | 1, 12 | 0, 0, 0, 0 |
| Median wait 10 s afterwards, s | 0.39, 0.39 | 0.49, 0.72, 0.55, 0.36 |
| Its p99, s | 0.6, 1.0 | 2.3, 15.7, 1.3, 2.1 |

In the first two runs after the change a caller counted as new for 1 s. We took the wait of 15.7 s for one that had missed that second and so fell behind the whole backlog. It is now 3 s.
The price is that new installs share the mirror with the backlog, and their slowest wait doubles meanwhile.

## Recovery after an outage

The [run with an outage of 110 s](slow-and-partial-reach.md#recovery-after-an-outage-of-110-s) was repeated with this change and [that for full links](small-files-on-a-full-link.md), once each.

- With 36 mirrors each, side by side on six cores, writes were saved again after 3.0 s against 3.9 before, the median wait was 0.16 s against 0.13, and neither broke a promise.
- With 120 mirrors on six cores both overloaded the cores. Before, 34 of 104 later installs failed. **After, the run had not ended in 11 minutes and was stopped**; tests shared its cores for the last five.
  Earlier code has done much the same there, and it needs eleven cores. But part of it was a regression, as follows.

A surge of 50 s, on eight cores and once each, got 65% of installs refused before and 56% after. The median wait 10 s afterwards was 0.7 s and 1.0 s.

A client of 0.3.0 makes no claim, so it is overdue only from 10 to 13 s of its first call.

## A timeout that did not end

The same commit took each turn of a search that came over 1.5 s late off its timeout, for the sake of a suspended command. In an overloaded process every turn is late, and the timeout is all that
takes work away from it. On simulated time, turns of 2 s made a timeout of 30 s last 277 s, and turns of 10 s 1,381 s. Now only the longest stall since the last progress is excused.
Telling a suspension from an overload by the process's CPU time was not built: a process on crowded cores gets little of that either.

The outage was then run side by side with the code before these changes (`a02619d`), with four cores each on a busy machine. Each pair ran once.

| Mirrors | Code | Writes again after, s | Outcome |
|---|---|---|---|
| 60 | Before | 37 | 192 of 314 installs had ended when the run was stopped, 160 s after the last began |
| 60 | Every late turn excused | 13 | 131 of 314 |
| 60 | Before | 40 | 222 of 314, stopped after about as long |
| 60 | The longest excused | 23 | 230 of 314 |
| 36 | Before | 2.7 | All ended. 6 of 54 later ones were refused as unlisted, and the median wait was 0.16 s |
| 36 | The longest excused | 2.2 | All ended. The same 6 were refused, and the median wait was 0.19 s |

With 60 mirrors the cores were overloaded from the first cold installs on, before the outage, and **neither code had come out of that when it was stopped**. Why the overload outlasts the load was not traced.
The run with 120 mirrors was not repeated.
